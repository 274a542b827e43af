# Moving a service with its memory

Written by a model. [The manual](../../docs/moving.md) says what users get.

**The problem.** Most of a paged service's memory is on the blades already, yet a drain threw all of it away. A prototype moved a Redis of 1.5 GiB with a gap of 0.26 to 0.36 s.
CRIU alone took 2.0 to 4.2 s, and a restart that reloaded a snapshot 8.8 to 10.6 s. The prototype was steered by signals, kept its images in a folder, and had no controller.

[A later decision](what-a-move-carries.md) has changed what is said here of connections, clocks and a second heir.

## The steps

The attempt that leaves is the *source*, and the next one its *heir*.

| | Step | If it fails |
| --- | --- | --- |
| 1 | The command has the source's blade survey the program, and the other blade compare that with its host. | Nothing has changed. |
| 2 | The controller grants the turn, as for a drain. The source's pager evicts, and stores a draft of its tables, while the program serves. | It runs on. |
| 3 | The pager holds the threads, evicts the rest, takes a snapshot of its tables, and parks the threads in a loop around `pause`. | It takes them back. |
| 4 | CRIU saves the parked processes. Its images, the changes since the draft and the digests' key go into the private region, under a hash. | It takes them back, unless CRIU was killed. |
| 5 | The pager tells its blade where that is, and kills the program. **One commit** ends the task and its mapping, and keeps the region. | The service starts with empty memory. |
| 6 | The commit that admits the heir gives it the region and the hash, and forgets both. | Until then any blade may be the heir's. |
| 7 | The heir checks what it reads, has CRIU restore, pages each process, and only then gives the threads their registers. | The service starts with empty memory. |

Three rules make it safe. The source's program is dead before the rack hears of its bequest. A bequest goes to one admission. And a parked thread can be woken only by a pager that has its table, so an orphan or a stolen image never runs.

## What was decided

| Question | Chosen | Lost |
| --- | --- | --- |
| When is the heir admitted? | After the source's end, as the service's next attempt. Placement, quotas, volumes and logs then work as for any restart. | Beforehand, without a region. It would take the start of a pager out of the pause, but needs two tasks of one name. |
| May the source resume if the commit is refused? | Never. | It would have to learn the outcome for certain, across lost leases and cold starts. |
| A second heir if the first fails? | No. | It needs another commit in every pause, before the first heir unparks. |
| A cold start of the controller | Calls off every move. | A log that went back may have forgotten an heir that has served. |
| Process ids | A namespace for each attempt, with the pager inside. The bequest names the longest free run of ids for the heir's own processes. | The program as init would be traced with other rules for signals. |
| Connections | Within one network the sockets themselves wait in the queue of a Unix socket, and replace CRIU's closed ones. Otherwise they are closed. | CRIU's TCP repair, by reading. It needs a firewall rule from dump to restore, which a crash leaves behind, and each packet that it drops costs a retransmission. |
| The gate | A movable service is traced from its start. | A handover before the first move worked in the prototype. It is not built: an heir is traced anyway, and stock kernels have no gate. |
| Clocks | The time namespace's image is advanced by the pause. | CRIU skips the pause, so the program's own leases would last too long. |

## What went wrong

- The first move under load hung. Evicted pages now [show as swapped](remote-pages-show-as-swapped.md), which they did not for the prototype, so CRIU fetched them all, at 20 ms each since eviction was paused. The markers are now removed for the dump, and set again on whichever side goes on.
- A program that was killed while parked hung its pager, which waited for reports of threads that it no longer traced.
- If the source was killed during the dump, CRIU could wait for ever for the dead program, and so kept the attempt from ending. The namespace's init now kills it.
- After a kill of CRIU, `move` said that the service ran on, though its task had failed.

The first version left these as doubts from reading. Each got a script, and the first four failed it.

| Doubt | Found | Now |
| --- | --- | --- |
| Guard pages | The heir took them for local pages, and ended the task when one "vanished". | They leave its table, as on the source. |
| `restart_syscall` | A sleep that a stop had once interrupted ended with `EINTR`. | The tracer notes the call's number at each stop. |
| A first thread that has exited | The refusal named a missing file of `/proc`. | It is refused by name. |
| Too little quota for the local pages | Emptying used up the region. By reading, the task was then ended. | Emptying gives up, and the move is refused. Writes that a short blade refuses are repeated for as long as it takes, which is untested. |
| Locks, `MADV_WIPEONFORK`, `MADV_DONTFORK`, `PROT_NONE` | CRIU keeps them. | |
| An heir that has had no trial | It did not check its addresses. On a real second host every heir would also have hashed each file in the pause. | It checks them before the restore, and reuses the trial's hashes. |

The faults at each step then found more. None gave a wrong answer.

- A SIGSTOP of the program cost its memory, since a parked thread was not expected to stop.
- So did a SIGCONT that was still pending. CRIU saves it, and its restore then trips over it. The hold now lets it arrive first.
- A CRIU that a signal had interrupted left its log open in the program, and every later move was refused for that file.

A model tester then read the code, and found six more. Real racks then gave four wrong answers for them.

| Found | Now |
| --- | --- |
| Stores through a shared mapping change no `ctime`, so a stale hash let the heir accept another host's older copy. | Only that very file will do. |
| A lock on a file of the host was free between the two attempts. | It is refused. |
| So was the service's volume. | The controller keeps it for the heir, and an heir whose volume has been replaced starts afresh. |
| A file that was opened after the trial was compared only by the heir, when the source was gone. | The source stays unless the trial covers all that it needs, or the heir is on its host. |
| The heir's pager could take the id of an unreaped child. | Those ids count as used. |
| Restores that fail, or lose something: inotify, a taken abstract name, a port that closed connections hold, the task's cgroup, and the program's own mounts and namespaces. | Each is refused. |

Later trials found six more. Each but the second has a test that failed before its fix.

| Found | Now |
| --- | --- |
| A JVM's move was refused in one run of five, since it had a file of its cgroup open for that moment. | A survey of a running program is repeated for half a second. If the one in the pause fails, the program runs on and the move begins again, up to eight times. |
| After 30 clean repeats, a JVM was refused since a process "cannot be paged". By reading, a new thread has no space until its parent has been heard, and the first check ran once, on a running program. A program that keeps starting threads did not show it in 49 moves. | That check is repeated for half a second too. The one in the pause meets no such thread. |
| `volume delete` succeeded between the two attempts, when no task mapped the volume. | A volume that is kept for an heir counts as mapped, also for a snapshot or a restore that would replace it. |
| With every processor blade dead, `move` waited for a minute. | It ends at once, and says so. |
| A write that stalled for 0.3 s ended the emptying as a stalemate. The pager then held all local memory twice more: 463 MiB under a cap of 200. | For 30 s, time with late writes does not count. The same move took 159 MiB, and paused for 0.15 s and not 2.1. On overloaded cores one run of 30 still took 306, so eviction had stood still with no late write. We did not find where. A stalemate must now last as long as the copying would, at 20 ms for each MiB that is left. |
| [A file that changed in the pause](../bugs/services/files-that-changed-in-a-moves-pause.md) cost the memory, or was taken for the old one. | The survey alone decides, before and after the restore. |

## The pause

**The table.** It took 24 bytes a page, all in the pause. A *draft* now shares the table's chunks as a fork does, which also pins their slots, and is stored at 16 bytes a page while the program serves.
In the pause, a chunk that is still the same object is skipped, and the others are compared beside CRIU's dump. The heir reads the draft on up to eight threads beside CRIU's restore.
The first plan was to send each changed chunk whole. It was dropped on paper, since random accesses change every chunk within a second.

What still grows with the heap is the heir's reading, the markers on both sides, and CRIU's scan of the page tables. Only an heir that is admitted beforehand could take the first out of the pause.

**Where the time went.** These are medians of three to five moves of a Redis between namespaces, on four cores of a machine with a load of 40 to 100, from probes that were not kept. So they rank the steps, and no more.

| Change | Step | Before, ms | After |
| --- | --- | --- | --- |
| The survey asks each socket, and reads one core of `/proc/cpuinfo`. `/proc/net/tcp` walks the kernel's whole hash table. | Survey | 34 | 2 |
| The tests give CRIU a `/run` in memory, as real hosts have. Without it CRIU probes the kernel at each start. | Dump, and restore | 115 and 100 | 45 and 35 |
| The last 4 MiB are evicted after the hold. | Storing and reading the image | 75 and 36 | 40 and 10, for 20 to 40 of eviction |

That last change gained less than we guessed, since scattered pages cost 20 µs each to evict. Its first form lowered the cap to 1 MiB, which also shrinks the batches, and took 119 ms.
So emptying now has an aim of its own and leaves the cap alone, and no fault waits for it. The clock then needed many turns to age the hot pages, so emptying takes pages in the order of their addresses.

With all of it, a release build paused a Redis of 2 GiB for 235 to 272 ms in five moves on that busy machine, and its client waited 301 to 382 ms at the longest.
With 512 MiB, and before the changes in the table, the client waited 455 to 498 ms, and 1,404 and 1,452 ms with CRIU alone.

## What has been tried

| Trial | Result |
| --- | --- |
| The simulator, with a fault in each of 2,100 moves | No program ran twice, went back, or saw a late write of its source |
| `testing/audit/check-moves.py`, before the tester's six were mended: 113 moves of Redis, 101 of memcached, 40 of nginx and 33 of a JVM | No wrong answer and no hang. 49 started afresh, each after harm to a party to the move. |
| The same script, once files, momentary refusals and late writes had been mended: 110 moves each of Redis and memcached, which is every one of its 101 faults, 82 of nginx and 81 of a JVM | No wrong answer in 203,000, and no hang. 308 kept their memory, 10 ran on where they were, and 65 started afresh, each after harm to a party. With the 725 before, that makes 1,108. |
| The three knock-outs: a bequest for more than one heir, no calling off at a cold start, and a handover that does not wait | The scenario `moves` fails for each. None of 200 storms does. |

The suite's own script has six faults. An earlier one killed or paused eleven victims at a random moment. Those are the audit's ten, with CRIU both in the dump and in the restore, and it harms each at every step.

## What remains

- No move has crossed a real network, and the hosts of these trials shared their files.
- Only root's services move, and they are traced. Maps, groups and the host's mounts are refused.
- A restore that fails costs the memory, since the source is gone by then. The survey refuses what is known to fail, and CRIU may have more such cases.
- A file that another process renames, replaces or deletes after the last survey fails the restore.
- An heir starts with nearly nothing local, and fetches its working set a fault at a time.
