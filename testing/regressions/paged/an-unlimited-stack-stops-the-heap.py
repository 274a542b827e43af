"""Under `ulimit -s unlimited`, a program's heap stops growing 1 MiB after the program becomes paged: `brk` fails with
ENOMEM, where natively it succeeds. CONTROL=1 leaves the stack's limit at 8 MiB.

Promise 8: a program gets its native answers. docs/compatibility.md lists no such failure.

Cause (proven by the process's maps): crates/host/sys/src/proc.rs:312 puts the stub's area 1 MiB above the last mapping
under `[stack]`. With no limit on the stack, the kernel hands out addresses below the executable, so that mapping is the heap."""
# id: paged-1 at 27a980e6
# expected to fail: `brk` fails with `ENOMEM` once the heap has grown 1 MiB after paging began: 5 or 6 MiB of 200. glibc's `malloc`, tcsh and ksh went on.
# loss: wrong answer

import resource

from harness import CONTROL, PagingRack, main, need


def limit():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20 if CONTROL else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def test():
    with PagingRack() as rack:
        program = rack.build("heap.c", "-fPIE", "-pie")

        def grown(cap, gate="auto"):
            job = rack.run(cap, program, preexec_fn=limit, env=rack.env | {"FATEWIRE_GATE": gate})
            return job.communicate(timeout=60)[0].strip()

        need(grown(None) == "200", "the heap does not grow natively")
        found = {gate: grown("64MiB", gate) for gate in ("auto", "off")}
        return set(found.values()) != {"200"}, f"of 200 MiB, sbrk gave this many for each FATEWIRE_GATE: {found}"


main(test)
