# A sendfile's end dropped a lock

If a traced thread closes a file during another's `sendfile`, the call goes on with a second descriptor, its *alias*. Closing any descriptor of a file releases the process's POSIX locks on it.
So the tracer looked for such locks when the call ended, and left the alias open if it found one. We had listed the rest as a window of microseconds, and a leak.

The script `a-sendfiles-end-drops-a-lock` has a third thread hold a lock half of the time. In 300 rounds it lost 85 to 96 locks, and left 102 to 131 descriptors. The window is the tracer's
walk through `/proc` and two stops, so a program that locks often meets it nearly every time.

| Option for the window | Verdict |
| --- | --- |
| Have the filter stop at `F_SETLK` | Not built. Every lock of every traced database would cost a stop. |
| Stop the process's other threads around the close | Not built. An interruption can split a write to a terminal, so it trades one wrong answer for another. |
| No alias: restart the call with its ignored signals blocked, and let the close follow | Not built. It would delete the alias, but a reaper's pause or a debugger would then end the call with `EBADF`. |
| **The lookout stops a thread after `fcntl` while an alias is being closed** | Built. The thread waits for the close and calls again, before the program has seen a result. If another process took the lock meanwhile, the call fails or waits, as if that had come first. |

A thread can take its lock in the window and leave the kernel after it. So the tracer also interrupts each thread that is in a call on that file when the close is done.

The leak ends at the program's next `close` of that file. That releases the locks anyway, so the alias is closed just before it. A `close` of the alias's own number now fails with `EBADF`, as it does natively.

With both, the script loses no lock and leaves no descriptor. A host without BPF has no lookout, and keeps the window.
