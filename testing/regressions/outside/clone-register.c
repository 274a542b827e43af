// A system call changes no register but rax, rcx and r11.
#include "case.h"
int main(int count, char **arguments __attribute__((unused))) {
    long asked = SIGCHLD | (count > 1 ? 0 : CLONE_UNTRACED), flags = asked, result = SYS_clone;
    __asm__ volatile("syscall" : "+a"(result), "+D"(flags) : "S"(0L), "d"(0L) : "rcx", "r11", "memory");
    return flags != asked || (result && reap(result));
}
