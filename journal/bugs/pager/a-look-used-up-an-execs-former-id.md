# A look used up an exec's former id

Through the gate, `an-exec-inherits-an-evictors-launcher` hung about once in 100 runs on busy cores: 18 times in 1,918 at 5d746d2a, and 11 in 908 at 3c01fb46.
The hung process had one thread, which slept on its bell at the exit from `execve`. The launcher, which the test is about, had no part in it.

## The cause

An exec gives its thread the id of the first. The pager learned that from the thread's next wait, which came with a `former_id`. The request that describes a wait
also overwrote that id, so only the first look saw it. Then a wait got a second reader:

1. The thread puts its call in a mailbox, and spins for 100 µs.
2. The pager looks at it, which uses up the former id, and loses its core.
3. The thread withdraws its call and sleeps. The pager finds the mailbox empty, and rightly forgets what it saw.
4. The porter looks, and reports a thread whose former id is its present one. That id's owner has just ended, so the pager takes the wait for that of a killed newcomer, and drops it.

We found it by reading, and then printed a line at step 3 and at step 4. In 426 runs, all 5 hangs had both lines, and none of the other 421 had either.
Our two earlier suspects, the launcher's check of its filter and the table of notices, are younger than the bug.

## The fix

| Option | Verdict |
| --- | --- |
| Take the call from the mailbox before looking | Not built. The porter also looks and then reports nothing, at a thread that has been killed. That thread's end would have come under an id that the pager had never heard, and `run` would have waited for ever. |
| Change the id when the wait is answered | Not built. A thread that is killed in its wait then ends under the id that the pager has just given up. |
| **The thread itself posts a notice, and a look changes nothing** | Built. Notices are in order, and no wait overtakes one. |

| Four loops on four cores | Runs | Hangs |
| --- | --- | --- |
| Before | 1,334 | 16 |
| After | 3,429 | 0 |

`the_id_that_an_exec_gives_a_thread_is_reported_whoever_looks_at_it_first` looks at the thread all through its exec. With the overwriting put back, it failed 9 times in 10.

## The same kind

We then read every table that is keyed by a thread's id or bell. Two could hand a dead thread's wait to the next owner of its bell. Neither was ever seen, and neither has a test.

| Table | How | Remedy |
| --- | --- | --- |
| The porter's waiters | A first thread is killed between two rounds of a long wait. Its successor's first summons passes for the next round, and is never reported. | A thread's end removes its waiter. |
| The pager's callers | A newcomer is killed after the pager has taken its call, and its end is not reported. The porter's report of the next owner passes for a repeat. | Each report names the call that it repeats. |

## A search for others

We then ran a program whose threads map, discard, fork, spawn, exec and exit at random, and which is killed in a third of its rounds. It never hung, but 24 of 1,746 runs were ended with
"a process was killed while it changed memory that another shares". In each, the other was a child of `vfork` from the time when its parent was small. Only the children of paged parents
were marked as guests, which are killed with their host. Now both are, and 1,100 runs had no failure. `a-kill-beside-an-early-vfork-ends-the-task` shows it every time.
