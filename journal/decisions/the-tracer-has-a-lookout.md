# The tracer has a lookout

## The problem

Stock kernels cannot run the gate, so their users get the tracer, and it had three wrong answers that three rounds of patches had only made rarer.

| Script | Cause |
| --- | --- |
| tracer-19, trace-1 | The kernel wakes a traced thread even for an ignored signal. If another thread takes the signal first, the woken one returns `EINTR` or a short count with no stop at which to resume it. |
| trace-15 | `/proc` does not show the call of a running thread, so a `close` interrupted them all. |
| trace-3 | The tracer knew a call's file only if it had sampled the call, so a resumed call could reach the file that had taken its number. |

All three are facts that the kernel has and ptrace does not give. `catch_woken_threads` guessed at the first, and lost the race in 51 of 1,000 signals.

## The decision

Plain BPF programs, which never sleep, give those facts. At `sys_exit` a woken thread sends itself signal 33, which no other thread can take, and which the tracer treats as its own interrupt.
At `sys_enter` the call's descriptors and files are noted. `catch_woken_threads` is gone, and with it one ptrace request at every stop.

The five scripts hold on 7.3. Linux 6.8 is untested. These are single runs in the emulated guest, on 6.12:

| Script | Before | After |
| --- | --- | --- |
| tracer-19 | 317 of 1,000 waits ended early | 0 |
| trace-1 | Not run | 0 of 800 |
| trace-3, a-resumed-call-keeps-its-file, a-brief-childs-exit-fails-a-splice | Not run | They hold. |
| trace-15 | Not run | It was given up after some minutes, with no verdict. |

## Options

| Question | Chosen | Lost |
| --- | --- | --- |
| Which signal | 33. glibc and musl let no program block it, it queues, and only the lookout sends it as the kernel. | The ignored signal itself needs no number, but `system()` restores SIGINT just as SIGCHLD arrives, and the nudge could then kill. SIGCHLD is often blocked. SIGSTOP discards a pending SIGCONT. |
| Whose threads | Those whose tracer has enlisted. A request is keyed by its caller's own id, so no secret is needed. | A copy for each task costs every call on the machine once for each task. Enlisting threads by id lets a tenant fill the table, since 6.8 cannot look up an id in a namespace. |
| Borrowed threads | No nudge goes to a thread that is sure to stop anyway, as a borrowed one always is. One that was given back with it pending would die. | A ptrace option as a mark adds stops. |
| The flag's bit | By the kernel's version, since the type information has no macros | Testing both bits stops a thread after every preemption on older kernels. |
| A host without BPF | `run` refuses, unless `FATEWIRE_GATE` is `off`. Root is needed somewhere anyway, so such hosts are rare. | A stop at every call would be right without BPF, at tens of microseconds a call. It was not built. |

## Wrong guesses

- I meant to delete the sampling of files. But a call that begins untraced has no note when its process is handed over, so the sample stays for that, and for hosts without BPF.
- I meant to read a running thread's registers in place of a note. They show no call between a stop and the kernel's restart, which is just when a close does harm.
- `rt_sigtimedwait` clears the flag itself when its signal has gone, so its `EINTR` counts as a wake.
- The nudge alone does not fix a-brief-childs-exit-fails-a-splice. It only turns a write to the wrong file into `EBADF`. So a `sendfile` or a `splice` now gets a second descriptor for a regular file too.
  Closing that would release POSIX locks that the process has taken since, so it stays open if there are any. A lock that was taken between that look and the close was lost, [until the lookout watched for it](../bugs/pager/a-sendfiles-end-dropped-a-lock.md).
  A tester then showed that a descriptor which stays open keeps its `flock` for good, so a file that holds such a lock gets none.

## What has no fix

Ptrace offers no way to keep an ignored signal from waking a thread. Blocking those signals would show in the thread's mask, and a freeze must wake it anyway. So a terminal's write can be split, a zero-copy send
shortened and a brief zero of a semaphore missed, as by a handled signal (an-ignored-signal-tears-a-write-to-a-terminal). An interrupted call drops its file, so one whose descriptor was closed unseen can only fail.
A close that the tracer cannot see can still fall in the microseconds between its check and the restart (a-resumed-call-races-with-a-rings-close). By reading, a freeze between the two widens that.

The kernel looks the number up after every hook has run, so no later check is exact. Resuming every call on a second descriptor, and checking that one, would be exact for pipes and sockets. It was not built.
Each interruption in a process with a ring, which is every Node process, would take four more stops and a descriptor that the program can see. It also fails at the limit on open files, under a filter that forbids `fcntl`,
and for a regular file whose locks the second descriptor would release or keep.

## Cost

Every system call on the machine runs two more programs, which leave at their first or second test for an untraced thread. A handled signal that wakes one of several traced threads takes two stops in place of one.
Neither was measured. The first task on a machine waits a fifth of a second for the kernel's types to be read, as it did for the gate, and each pager holds four more descriptors.
