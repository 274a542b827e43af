# Moving a service with its memory

Written by a model. [The manual](../../docs/moving.md) says what users get.

**The problem.** Most of a paged service's memory is on the blades already, yet a drain threw all of it away. A prototype moved a Redis of 1.5 GiB with a gap of 0.26 to 0.36 s.
CRIU alone took 2.0 to 4.2 s, and a restart that reloaded a snapshot 8.8 to 10.6 s. The prototype was steered by signals, kept its images in a folder, and had no controller.

## The steps

The attempt that leaves is the *source*, and the next one its *heir*.

| | Step | If it fails |
| --- | --- | --- |
| 1 | The command has the source's blade survey the program, and the other blade compare that with its host. | Nothing has changed. |
| 2 | The controller grants the turn, as for a drain. The source's pager evicts while the program serves. | It runs on. |
| 3 | The pager holds the threads, lists and pins the remote pages, and parks the threads in a loop around `pause`. | It takes them back. |
| 4 | CRIU saves the parked processes. Its images, the lists and the digests' key go into the private region, under a hash. | It takes them back, unless CRIU was killed. |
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
| Connections | Always closed. | Keeping them on one host would make moves behave differently there than between hosts. |
| The gate | A movable service is traced from its start. | The gate's handover before each move works in the prototype, and remains to be done. |
| Clocks | The time namespace's image is advanced by the pause. | CRIU skips the pause, so the program's own leases would last too long. |

## What went wrong

- The first move under load hung. Evicted pages now [show as swapped](remote-pages-show-as-swapped.md), which they did not for the prototype, so CRIU fetched them all, at 20 ms each since eviction was paused. The markers are now removed for the dump, and set again on whichever side goes on.
- A program that was killed while parked hung its pager, which waited for reports of threads that it no longer traced.
- If the source was killed during the dump, CRIU could wait for ever for the dead program, and so kept the attempt from ending. The namespace's init now kills it.
- After a kill of CRIU, `move` said that the service ran on, though its task had failed.

## What has been tried

All of it ran on one busy machine, with four cores, the `checked` profile at its lowest optimisation, and Debian's CRIU 4.2.1. So the pauses are no measurements.

| Trial | Result |
| --- | --- |
| Redis with 48 MB of values and a cap of 24 MiB, under checked load: by `move`, by `drain`, and with an append-only file on a volume | No wrong value. Pauses of 0.5 to 0.6 s, and 0.8 s with the volume |
| The same between two network namespaces, and a service from a tenant's file that borrows from the pool | Moved |
| A JVM, a Python program of four processes, a shell loop, and an idle memcached | Each moved twice. The first three went on printing right values |
| Shared memory, a deleted file, a terminal, an io_uring, a taken port, and a socket that CRIU refuses | Each was named, and the program ran on |
| 116 moves with a kill of the switch, the leader, a memory blade, the command, CRIU, either pager, either processor blade or the program, and 11 with a stop of 1.5 s | No wrong value. The kill of a bystander never cost the memory. One move hung, as told above |
| 79 further kills of the source during its dump, after that was mended | No hang |
| The simulator, with a fault in each of 2,100 moves | No program ran twice, went back, or saw a late write of its source |

## What remains

This is not yet fit for release.

1. **Checks that are due.** The test for a process that is killed during the dump (`save` in `supervise/departure.rs`) has not been run. Nor have the lint to its end, the existing suite, the three knock-outs, or the simulator's test at its present count of seeds,
   which was short of one coverage bound with fewer. The four scripts are not admitted, and have no recorded durations. The one with kills takes 35 s, so it needs trimming.
2. **The pause.** It is not measured in a release build, nor beside CRIU alone. It grows with the heap: the table is 24 bytes a page, and both sides also walk the markers. The table is not sent ahead.
   To do that, store the list during step 2, and in the pause only the chunks that have changed.
3. **Trials.** A thousand real moves, cut links, real hosts, nginx, memcached under load, and moves crossed with dozing, taint, backups and a sized pool. No model tester has tried any of it.
4. **Doubts from reading.** A process whose first thread has exited may be killed in step 3, where it should be refused. Guard pages are not carried. A `restart_syscall` ends with `EINTR`.
   If the heir's blade dies before step 6, the next one has had no trial. A page's advice and locks are only as CRIU restores them.
5. **Limits.** Only root's services move, and they are traced. Maps, groups and the host's mounts are refused. Connections are closed even if the address stays.
6. The demo and a recipe.
