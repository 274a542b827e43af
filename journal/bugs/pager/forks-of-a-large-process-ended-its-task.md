# Forks of a large process ended its task

Id: size-4. A model tester found it at 27a980e6. When 64 threads of a large process forked together, the task was ended because "its pager did not answer".

**Cause.** Forks of one address space take turns, and waited at their entries in the gate. The porter lets a call run after 10 s there, and two forks then overlapped.

**Fix.** A clone that has waited for 2.5 s is put off: its thread is borrowed, the kernel backs out of the call, and it waits in a ptrace stop, which has no limit. Other calls then have only a short queue before them.
Letting the porter wait for as long as the pager answers was rejected, since a tenant could then hold a sleep in the kernel for hours.

The first attempt measured the 2.5 s on the tracer's clock, and failed. That clock adds at most 50 ms for each tick, and the porter's is the real one.

**What is left.** One fork that by itself takes most of 10 s, beside another or an `mremap`, and a queue of slow `mremap`s, which cannot be put off.

**Test.** `size/forks-of-a-large-process-end-its-task.py`.
