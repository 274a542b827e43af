# A suspended job kept its terminal locked

Found by a model tester at 0ef09670.

After Ctrl-Z the shell could not print its prompt. `run` had stopped, with its fault servers, while a thread was in a `write` that waited for a remote page and held the terminal's lock. A file's lock was kept in the same way.

Before it stops, `run` now waits until no page is awaited and no paged thread is busy in the kernel. That ends 0.5 s after the last fault, or after 5 s in all, so a longer write still keeps its lock.

Test: `a-suspended-job-keeps-its-terminal-locked`.
