# An audit from outside

## The problem

`chaos`, the simulator and the cluster tests share one checker, and were written beside the rack. A misreading of a
promise could sit in both. So a model that wrote none of Fatewire wrote `testing/audit/audit.py` from the promises and the
manual, without reading the rack's protocol code or `crates/check`.

## Choices

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Client | A small NBD client in Python | The client library is the rack's own code. |
| Where to aim | Five pages at the seams of three extents, from three processors | Uniform load rarely races on a page or crosses an extent. |
| Domains | Edges are settled first, and only repeated during the death | With new edges in flight the oracle must allow several answers. This way it allows one. |
| How many edges are busy | A third | A retry tells a new switch of an edge, which would hide one that it had failed to rebuild. |
| A graph's life | Four deaths, with untaint, reset, moves and failovers between them | With a new graph each time, a dropped edge has no chance to come back. |

## What it found

At first no broken promise, on a development build and a machine shared with other work. The two longest runs, seeds 11 and 12
at 150 s each, checked 466,556 page operations for linearizability and held 198 domains to the oracle. The longest
notice took 26.1 ms. Both reported one failure, which was the audit's own: it ran `bench fate` on a rack in use, and
`bench fate` rightly refused.

Two things surprised it as a user. Both are now in the manual:

- `status` keeps showing a dead part's `pid`. The audit took a `pid` to mean a process, and never restarted anything.
- `start` refused a controller replica as "already running" 0.2 s after SIGKILL. The audit now waits for the exit.

## That it can fail

Each run first rejects 20 wrong records. It was also run once against a wrapper around the binary that lied:

| The wrapper | Broke |
| --- | --- |
| Emptied a region under the storm | 3, 5 |
| Made the volume anew, and deleted new regions, after each `up` | 2, 9 |
| Dropped `--group` | 7 |
| Reported success without a majority | 6 |
| Turned `untaint` into `reset` | regions |
| Ignored a tenant's credentials | tenants |
| Exited with 0 for an unknown task | interface |

The checks of promises 1 and 8, and of late acknowledgements, have failed only on the wrong records.

## On the first release

Seeds 101 and 102 ran at once on 28fd066, 90 s each, beside the test suite and the simulator. They found no wrong answer, lost
write, late acknowledgement or wrong domain in 227,306 page operations and 114 random deaths. **One notice of 347 took 50.3 ms,**
so seed 102 failed. It was an export's, 265 ms after both switches had restarted; the events put the notice at its processor
within about 4 ms. An earlier worst of 49.9 ms made us suspect a timer.

We found none on that path. A single-threaded watcher then repeated the scene 331 times, with six exports each, on the same binary
at a load average of about 40: the median was 3.1 ms and the worst 12.7 ms. The audit's watcher is one of dozens of Python threads
under one interpreter lock, on a machine that had no core to spare, so we think that the time went there. That is not proven. The
audit and its bound are unchanged, and we did not rerun the seed.

The watcher is now a real-time process of its own, which reads the clock once the kernel reports a connection's end. A Unix
socket has no receive timestamp for that. The bound, the workload and the seeds are the same, and the self-test shows that it
rejects a notice at 51 ms and one that never comes.

With the watcher out of the way, part of the delay proved to be the rack's. Every part on the notice's path was real-time, but an
export's workers were ordinary threads. Beside 40 spinning processes on four cores, seed 102's `domains` took at worst 19.7 ms
over 45 notices. Now the export's first thread waits at real-time priority and raises its workers when the notice comes. In a
run at the same time, the worst of 44 was 4.3 ms. Workers that were always real-time would starve the lanes that they share
cores with.

The auditor did not make that change, and so checked it. The clock still starts at the leader's stamp, stops after the same
idle connection has ended, and is held to the same 50 ms. Only the audit's own wait for a core has gone from the figure. The
self-test stops short of the comparison itself, so `domains` was run with every export stopped for 100 ms around each death:
7 of 32 notices failed, at 63 to 82 ms. Some times are negative, since a killed export, or one whose processor was killed,
closes before any declaration. So the worst time means something, and the median does not.

## What the second release added

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Hot pages | A process for each client, all bursting for the same 8 ms in 50 | Threads under one interpreter lock seldom have writes in flight together. |
| Writes of part of a page | Each half is judged as a page, and two whole writes may not show at once | With whole writes only, absorbing a write under a partial one would pass. |
| Time on several hosts | One recorder, which reaches every host's exports over TCP | A recorder on each host needs clocks that agree, and we meant to move them. |
| A declaration's moment there | The stamp, placed by readings of the leader's clock; failing that, when the recorder first saw it | The stamp alone is on another clock. |

No client can see that a write was absorbed, so the audit counts writes that overlapped another task's. Its first layout of
regions got no move between pipelines; it now counts the moves, and starts all three busy regions on one.

### A paused last copy lost writes

On a development build, `rebuilds` killed one blade of a volume and paused the other for 2 s, between a write and its flush. The
rack failed the export for lost writes. They really were lost: a blade that was declared dead started afresh without syncing.
Aimed at that moment, the loss came in 8 tries of 8, on the first release too.

The loss was named and nothing flushed was harmed, so the auditor first took its own check to be too strict, and excused the
case (8595150). That was the wrong call: a process that never died had no need to lose anything. The blade now syncs first
(8431085), the excuse is gone, and the same 8 tries lose nothing.

The recorder for several hosts raised one false alarm while it was being written. It took `version` in `status` to count as
`seq` does in `events`.

## On the second release

Each seed ran once on each kind of link, for 90 s, on 12 cores of a machine whose load average was 44 to 120. Every check was kept.

| | 654a966 | b773357, which has one more fix |
| --- | --- | --- |
| Seeds | 102, 201 to 206 | 102, 301 to 303 |
| Operations on pages and half pages | 3,464,334 | 1,166,637 |
| Random deaths held to the oracle | 861 | 315 |
| Notices timed, and the worst | 2,637, 35.3 ms | 874, 5.0 ms |
| Overlapping writes | 229,838 | 68,985 |
| Regions that the rack moved | 79 | 45 |
| Rounds of the threaded program | 96,283 | 23,390 |
| Ends without a majority | 56 | 32 |

The two worst notices, 35.3 and 35.0 ms, were in the two runs of seed 206, which ran together. We did not find out why.

`testing/audit/audit-hosts.py` ran on 654a966 in four network namespaces for 240 s, under 66 of the faults of `testing/hosts/hosts-chaos.py`.
It kept every check, over 570,506 operations and 128 declarations. The worst of 68 timed notices took 3.3 ms. Another 61 came, and
were not timed: the leader changed or was out of reach, or the export's own processor died too.

## On separate machines

`testing/audit/audit-hosts.py` then ran on b773357, with one rack over five 4-core virtual machines. The audit's author was refused
machines twice, so one of Fatewire's authors ran it, unchanged, and chose the faults. In 215 s there were two two-way and two
one-way partitions, two pauses, two power cuts, a host that came back with nothing on its disk, and a wall clock that jumped an
hour forward and back. It kept every check, over 549,669 operations and 19 declarations. The worst of 14 timed notices took
11.7 ms, and five more could not be timed.

`record --only-flushes` followed, while the four hosts that had disks lost power together, twice. The cuts dropped 64 unflushed
pages, and none that had been flushed.

## Minorities and old disks across hosts

Nobody tells the recorder of the faults, so that it works with any way of making them. It has to find out who was cut off.

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Who was cut off | Each host knocks on a closed port of every other, four times a second | A listener stops answering when it is paused. `status` is the rack's own word. |
| Who had no majority | Hosts from which no chain of working links led to one, throughout the request | Direct links alone would blame a replica that forwards. |
| Whose disk forgot | A counter in the cluster's folder, which goes back with it | A list of faults needs the breaker's clock. |

Three scenarios aim at what changed after a70bf14: `floods` at the transport and the export's read-ahead, `amnesia` at the ids'
random origin, and `upgrade` at the mixing of releases. The self-test now rejects 31 wrong records, and whole runs failed when they should:

| Given | Broke |
| --- | --- |
| A wrapper that reports success without a majority, and hides `stale` | 6, in 226 checks |
| A build whose replica catches up from one other, and whose switch trusts the first copy that answers | 9, for votes and for the volume, and also 2, 3 and 5 |
| A build that flips a bit when an export's input buffer changes size | 3, in `floods` |
| a70bf14, whose ids start again after a lost log | 9, in `amnesia` |

`upgrade` has the storm's checkers. Its own checks, of cold pages and definitions, have not been shown a faulty build.

The audit's own mistakes, while it was being written:

- A run in which no host's keeper ever answered ended with 0. It now fails.
- It blamed a forgetful disk for a right answer that had been in a TCP queue since before the power cut. Requests from before a
  host's return are now left to the linearizability check.
- It took "there is no cluster here" for an unnamed refusal, on a host that had yet to run `up`. The probes now wait for that.
- It expected 143 from a stopped program, and extents from a lost region. The manual says otherwise.
- It lost its record when the rack did not come back. It now judges what it has.

### A healed partition lost memory

In a rehearsal in five network namespaces, three programs lost their last copy 5.4 s after a partition of 14 s had healed. The grace is
20 s, but TCP retransmits at about 13 s and then at 26, and the switch kept pinging on the old link. One cut of 15 s lost a region in
both of two tries, one of them on a70bf14. The earlier runs had missed it: `hosts-chaos.py` cuts for 4 s at most.

87fc479 [mends it](../decisions/after-a-partition.md). Cuts of 8, 14, 17 and 18.5 s then kept the region, and the first read came within 0.9 s
of the healing. One of 23 s lost it, as specified, and one of 75 s kept it under a grace of three minutes.

### Parts that outlive every log

If all replicas are wiped while the other parts keep running, those never join the new log, and `status` shows only `joining`.
a70bf14 does the same. No answer was wrong. The manual now says to run `down` and `up`, and `amnesia` restarts each part in turn.

## On the third release

Each seed ran once on each kind of link, for 90 s, with an upgrade from a70bf14, on 32 cores. Every check was kept, as it had been with
seeds 401 and 402 on development builds.

| | d3967ff | dca4f05, which has one more fix |
| --- | --- | --- |
| Seeds | 102, 201, 206, 301, 501 to 504 | 102, 206, 601, 602 |
| Load average | 50 to 118 | 160 |
| Operations checked for promise 3 | 2,551,884 | 311,108 |
| Random deaths held to the oracle | 397 | 61 |
| Notices timed, and the worst | 1,158, 8.9 ms | 212, 19.9 ms |
| Losses of every log | 70 | 16 |
| Parts upgraded under load | 240 | 120 |

Then the auditor ran one rack over five 8-core virtual machines, with the controller on three and the two storage blades on the others.
The faults took 300 s: four two-way and two one-way partitions of 12 to 15 s, four pauses, six power cuts, wall clocks an hour off
in both directions, and a core taken from each switch's host. After four of the power cuts a replica or a storage blade came back
wiped or rolled back, while the host with the current copy was cut off.

| Run | Result |
| --- | --- |
| d3967ff | Spoiled. The auditor had not synced its saved folders, so a power cut emptied them and two hosts stayed down. Only the probes survived, and they kept promises 6 and 9. |
| d3967ff again | Stopped after 45 s, unjudged, for the newer build. |
| dca4f05 | **Promise 7 failed for four exports.** All else was kept, over 381,195 operations and 45 declarations. 96 requests were refused for want of a majority, and 120 operations had only a forgetful disk in reach. The worst of 23 timed notices took 9.5 ms, and 13 could not be timed. |
| dca4f05, `--only-flushes` | Kept, through two power cuts of the four hosts besides the recorder's. It proves little: there were 10 flushes, and no unflushed page was dropped. |

The four exports ended as a spell without a majority healed. The active switch had been the one cut off, and its accusation of both
storage blades and three processor blades was committed. Then the standby took over, with no memory of the volume's last write,
and failed the exports for "lost writes". None had been lost: the volume's history is linearizable across that moment. The manual
allowed this under promise 2, and now says so under 7 too. It errs on the safe side, but the domain was not exact and the message
claims more than the rack knows. The checker is unchanged.

## After the wills

A new auditor took over while [that was mended](../decisions/a-blades-will.md). A fix that spares tasks can err the other way, and the audit had
never held a live task to its unflushed writes. So it got witnesses: pairs of exports that never flush, and compare each read with
the last acknowledgement. When a pair ends, the next one reads the volume to see whether anything was really lost.

| New check | Shown to fail on |
| --- | --- |
| No task ends unless a write was lost | 7125307, in 7 of 10 pauses and stops of every storage blade |
| No task outlives a lost write | A build that never fails a volume's tasks: 120 stale reads |
| `rot` | 7125307, where drains lost 88 pages |
| `resets` | Only wrong records. 7125307 passes it: a write that is read and then sent again is hard to arrange from outside. |

On 7125307 the witnesses also lost a write to a mere SIGTERM of every blade, which had kept acknowledging during their last sync. With
the first wills, a stop followed by a power cut still ended tasks, since the will was not synced. Both are mended.

### On six machines

Two racks shared six 4-core virtual machines. The recorder judged rack 0, and `chaos --no-faults` added library tasks and mapped
files on both, under its own checkers. The runs with `--only unflushed` had the witnesses alone.

| Build | Faults | Checks of promise 3 | Result |
| --- | --- | --- | --- |
| 7125307 | Partitions, pauses, power cuts | 72,011 | Spoiled, with 27 false alarms. The keepers' exports never started, and the recorder mixed the racks' `seq`. On rack 1, `chaos` excused five claims of lost writes, all after mere partitions. |
| 7125307 | The same, and a host destroyed | 857,562 | Kept |
| 7125307 | Five power cuts of both copies | 35,489 | Kept, with 10 real losses |
| c8bcb8c | A: five spells without a majority, a one-way partition, and four times every copy fenced or stopped and the switch killed | 635,164 | Kept |
| c8bcb8c | B: seven scenes of power cuts among stops, pauses and failovers | 40,442 | Kept, with 10 real losses and 16 tasks ended in doubt |
| c8bcb8c | 21 random partitions and spells of packet loss | 636,550 | Kept |
| c2b75b4 | A | 441,704 | Kept |
| c2b75b4 | Seven partitions, three pauses, four power cuts, three old or empty disks, a host destroyed, a clock an hour off | 786,537 | **Promise 6 failed once**, in 83 refusals. All else was kept. The worst of 13 timed notices took 20.9 ms, and 27 could not be timed. |
| c2b75b4 | B | 29,270 | Kept, with 10 real losses and 10 tasks ended in doubt |
| 97e3be6 | Eight one-way partitions, five spells without a majority, every copy fenced or stopped and the switch killed, three power cuts, two old or empty disks, a pause, a clock an hour off | 522,212 | Kept, with 104 refusals. The worst of 24 timed notices took 7.9 ms, and 14 could not be timed. |
| 97e3be6 | B | 25,212 | Kept, with 10 real losses and 8 tasks ended in doubt |

The refusal that failed was prompt and made no task, but named no cause. Behind a one-way partition, a `run` was waiting for admission
when its processor heard that it was dead, and the message was only "closed the connection". The checker is unchanged.
97e3be6 names the cause, and did so 12 times in its run.

In the run that failed, a partition of every host from every other healed, both storage blades were declared dead, and the standby took over.
That is the scene that failed on dca4f05, and no task was ended for it. Once, on c8bcb8c, parts died with no planned fault. The hosts' knocks
showed that one of them had been unreachable for that second.

### On one machine

Seeds 102 and 701 to 703 ran once each on c2b75b4, for 90 s, two on each kind of link, at a load average of about 160 on 32 cores. Two
upgraded from 7125307. The other two upgraded from a70bf14, and had `resets` too. Every check was kept: 1,084,387 for promise 3, 100 random
domains, 44 real losses of unflushed writes, 1,544 flipped bits and 353 resets. The worst of 297 notices took 3.6 ms.

Seeds 102 and 704 then kept every check on 97e3be6, with every scenario, at a load average of 150: 418,640 for promise 3, 43 domains and
18 real losses. The worst of 125 notices took 3.7 ms.

### What was still not exact

If one copy of a volume crashes, the others end too, and the switch is lost, its tasks fail even when nothing was lost. That includes
tasks that only read a volume that has been flushed. The specification does not name them, so this is an exception to promise 7. The
manual states it, and the audit counts those tasks as "ended in doubt" and does not fail for them: on 97e3be6, 12 on one machine and 8 on six.

### Changed tests

| Change | The auditor's view |
| --- | --- |
| The oracle lets a given-up write land after an untaint | Right. Its task had not been declared, and the allowance covers only requests in flight at the notice. |
| A simulated program ends before its task closes | Right. `run` closes only once no process is left. A forced `stop` closes a second before it kills, which the model does not cover. |
| A simulated rack is whole only with a leader | Right, since promise 10 assumes one. |
| A write may show on both sides of a reset | Wrong: it hid a breach of promise 3. The checker was restored and the rack mended. |

## After the marks

A third auditor took over while [that exception was mended](../decisions/marks.md). An end in doubt is now a failure in `unflushed` and
across hosts. The new scenario `gaps` draws, for each outage, what was written, what becomes of the writer and when, what is in flight,
how the copies and the switch end, and whether it all happens again. Its tasks are exports, programs with mapped files and library
tasks. They stay from scene to scene, so that old marks meet new outages.

| Given | Broke |
| --- | --- |
| 2770cf4, from before the marks | 7, in all 12 runs of `gaps` (548 needless ends) and all 12 of `unflushed` |
| A build that vouches for every mapping | 2, 3 and 7: tasks outlived gaps and read around them |
| A build that sends a write again into a gap | 3, five times in 208 scenes |
| A build that ignores the tasks that have left | 3 and 7, in one scene of 195 |

### What it found

| Build | Finding | Outcome |
| --- | --- | --- |
| a64c33e | A volume was not flushed for a dead task while a copy was away, so a later outage ended healthy tasks. 2 scenes in 833. | Mended in 27a2685 |
| a64c33e | A task that had one answer from the earlier release's switch could never be vouched for. | Mended in 76f05fd, once a new switch answers |
| a64c33e | From reading the code: a mark from a lost history could hide a fork, and so bring a dead task's write back. | Mended in 76f05fd |
| a64c33e | `amnesia` lost a flushed volume. The new log's origin fell 35 steps above the old one's, which was the manual's one chance in 7,000. | Mended in 42e84d9 |
| a64c33e | A processor that dies half a second before the outage still ends its volume's other tasks. Its declaration takes that long, and the flush follows it. | Stated in the manual |
| 8488f0d | **One needless end**, described below. | Mended in 0eb7bde |

The auditor loosened its new checks three times after they had failed:

| Case | Now | Why |
| --- | --- | --- |
| The processor died half a second earlier | Counted as in doubt, up to a second after its declaration. A new, longer wait is held strictly. | It is the known exception, only wider than we thought. |
| A task that came after the crash read the old data up to 10 ms before the others were declared | It may, once `events` has told of the loss. | It had seen nothing that was lost, as with any later task. |
| A switch that outlived the copies ended tasks for a write that nobody had been told of | Counted. | It was in flight, so it may fall either way. |

Three false alarms were the audit's own. It held a newcomer's reads before and after a loss to one history, it missed the loss of
one of two writes that raced, and it read `status` before `events`.

Two rounds on a64c33e failed for reasons that we put down to the shared machine, whose disk was under heavy load. In one, four racks
lost their majority in the same second. In the other, 31 of 67 notices came late, the worst by 717 ms; the audit's clock starts before the
log's `fdatasync`. With a probe beside them that saw no slow sync, the same seeds took at most 3.6 ms on 2770cf4 and 6.3 ms on a64c33e.
Nothing measured the disk during the two rounds themselves, so the cause is not proven.

### On 8488f0d

Every scenario ran with seeds 102, 103, 801 to 803 and 811 to 813, for 90 s, half on each kind of link, with library tasks and upgrades
from the release before. Two or three ran at once on 32 cores, at a load average of up to 215. Then `gaps` alone ran for 180 s with seeds 821 to 840.

| | Eight whole audits | Twenty of `gaps` |
| --- | --- | --- |
| Checks of promise 3 | 537,264 | 127,113 |
| Scenes of `gaps` | 204 | 947 |
| Real losses of unflushed writes | 101 | 291 |
| Random deaths held to the oracle | 83 | |
| Notices timed, and the worst | 278, 6.3 ms | |
| Tasks ended in doubt with a dead processor | 4 | 68 |
| Tasks ended in doubt during an upgrade | 316 | |
| Unanswered writes that failed while their task lived | 20 | 118 |
| Result | Kept | **Promise 7 failed in one scene**, for two tasks |

In that scene, of seed 829, a writer crashed 7 ms before every copy, the switch and the leader were lost, and one disk came back as an
earlier copy. The other had every write. We infer from the record that the switch took this for a fork, because a task that had closed
one outage earlier had last been answered with a copy away. The checker is unchanged, and we did not rerun the seed.

Three more runs used six 4-core virtual machines.

| Faults | Checks of promise 3 | Result |
| --- | --- | --- |
| Two racks: six two-way and two one-way partitions, five power cuts, four old or empty disks, two pauses, and the switch killed while both copies were cut off | 495,827 | Kept, with 87 refusals due. The worst of 15 timed notices took 13.1 ms, and 23 could not be timed. `chaos` kept its checks on the other rack, over 821,446 operations. |
| A host with both copies and the active switch crashed eight times: behind a partition, while paused, with the other switch's host, and twice in a row | 20,882 | Kept. Each of 16 real losses ended its tasks, and the flushed volume's tasks lived every time. |
| That host lost power six times, under flushing clients and `chaos` | 37,064 | Kept, with 8 real losses. 82 unflushed pages were dropped, and no flushed one. `chaos` kept its checks over 291,544 operations. |

A rehearsal of the second run, on bd9a572, kept every check too. In the last two runs no task of the volumes was on the host that crashed.

### On 0eb7bde

A fourth auditor repeated the audit, with the checkers unchanged. Reading the change showed no way to a stale read. Its new unit test was
weaker than the old one, and b710332 mended that. Two safe-side limits remain: nearby sets of members can share a digest, and an ended
mapping's mark for "two absences" never expires.

The record of seed 829 bears the inference out: only the extent that had been read with a copy away was condemned. A seed does not fix
timing, so a throwaway script replayed the scene. The bystander was ended in 3 of 3 runs on bd9a572, and in none of 3 on 0eb7bde.

The whole audits ran two at a time, one on each kind of link, with library tasks and upgrades. The machine also ran 32 spinners, the test
suite, the simulator and six runs of `chaos`. A first start of seeds 102 and 103 was stopped within half a minute, to leave the machine quiet, and gave no verdict.

| | Seeds 102, 103, 811, 812 | Seeds 801, 802 | `gaps`, seeds 821 to 840 |
| --- | --- | --- | --- |
| Checks of promise 3 | 540,171 | 104,828 | 105,062 |
| Scenes of `gaps` | 113 | 42 | 850 |
| Notices timed, and the worst | 179, 13.9 ms | 12, **185 ms** | |
| Result | Kept | **Failed: three late notices, and promise 10 eight times** | Kept, with 246 real losses |

In all, 72 tasks were ended in doubt with a dead processor and 271 during an upgrade, and 126 unanswered writes failed while their task lived.

Every failure of seeds 801 and 802 fell in one span of 90 s, in which the load average rose from 200 to 500 on 32 cores. A probe's sync took
up to 4.9 s, and the audit's own steps took up to 38 s.

| Failure | Count |
| --- | --- |
| Notices of one declaration, at 184 to 185 ms | 3 |
| A program finished no round within the limit. Each went on later by itself. | 4 |
| A `run` that should pass its quota had not ended after 90 s | 2 |
| A volume was not read again within the limit | 1 |
| The audit stopped, because `status` gave no `pid` for a running task | 1 |

The span began within seconds of the auditor starting the six racks of that replay, and outlasted them by a minute. We think that the
machine was starved: it does not throttle real-time threads, and the parts use them. That is not proven, and we did not rerun the seeds.
No check of a value or a domain failed.

The three runs on six 4-core virtual machines were planned anew, after the last ones, and kept every check.

| Faults | Checks of promise 3 | Result |
| --- | --- | --- |
| Two racks: seven two-way and two one-way partitions, five power cuts, four old or empty disks, two pauses, and the switch killed while both copies were cut off | 463,670 | 77 refusals due. The worst of 7 timed notices took 11.4 ms, and 29 could not be timed. `chaos` judged 1,031,700 operations on the other rack. |
| The host with both copies and the active switch crashed eight times | 27,154 | Each of 16 real losses ended its tasks, and the flushed volume's tasks lived every time. |
| That host lost power six times, under flushing clients and `chaos` | 33,970 | 8 real losses. 64 unflushed pages were dropped, and no flushed one. `chaos` judged 626,164 operations. |

### What is still not exact

Promise 7 now holds when every copy and the switch are lost, if the tasks' processors live. It does not hold when a task of the volume
dies with its processor at about the same time, as it would on a host that has all three. The volume's other tasks then fail even if
nothing was lost. The specification makes the same choice for an edge whose two ends are gone, but does not name this case. The manual
lists it with the rarer ones, and the audit counts it without failing.

When that processor dies with the others, nothing that survives can tell a lost write from no write. Promise 3 then forces the choice, unless
a write first waits for a sync or for another witness. When it dies earlier, the doubt lasts longer than it must: a flush at the first
suspicion, rather than after the declaration, would shorten it at no cost to writes.

## After the redesign

A model that had written none of the rack repeated the audit after the retry table moved to disk and shared memory became paged by default.
It found no wrong answer, lost write or wrong domain. It added two scenarios, and showed that each fails on a faulty build:

| Scenario | Faulty build | Result |
| --- | --- | --- |
| `sharers` | Eviction ignores the check for pins | An asynchronous direct read was lost in two programs within 30 s. |
| `repairs` | `untaint` and `reset` return without waiting for the switch | The first request after the first `untaint` failed. |

| Run | Commit | Checks of promise 3 | Worst notice | Result |
| --- | --- | --- | --- | --- |
| `audit.py`, seed 32 | ae4301e | 270,007 | 2.9 ms | Kept |
| Five network namespaces, 39 faults. Of these, 13 were `inject` on a host with no replica. | ae4301e | 426,398 | 3.3 ms | Kept |
| `audit.py`, seeds 34 (sockets) and 35 | 4cc760d, before its rebase | 729,523 | 32.4 ms | Kept |
| Six 4-core virtual machines: partitions, pauses, a slow link, power cuts and wiped disks | The same | 520,732 | 7.9 ms | **Promises 7 and 10 failed.** See below. |
| The same machines. Both storage hosts lost power five times, twice with both switches. | The same | 37,034 | | Kept. The cuts dropped 64 unflushed pages, and no flushed one. |
| The first plan of faults, corrected | 8caf0df | 417,531 | 13.3 ms | Kept |
| `audit.py`, seed 36 (sockets), on one 8-core machine | 8caf0df | 675,897 | 4.0 ms | Kept |
| `chaos`, seed 38, 1.9 M operations | 8caf0df | | 5.8 ms | Kept. Promise 6 was untested. |

Each whole run of `audit.py` also upgraded racks from 6ad22e0.

The run that failed had a mistake in its plan. It cut one storage host off, and seven seconds later wiped the other, which by then had
the only current copy. The rack never served the stale copy, so five volumes stayed unavailable and their exports got errors. The
corrected plan wipes the stale copy and cuts off the current one. The checkers are unchanged.

### Findings

The auditor also compared 31 unusual uses of shared memory with native runs, as root and as an ordinary user. Thirty gave the
native result. The last had thousands of mappings, and did not finish in 100 s.

| Finding | Cause | Outcome |
| --- | --- | --- |
| A program with 4,000 shared mappings of 256 KiB took 85 s under a cap of 24 MiB. On 6ad22e0, 12,000 took 0.3 s. | A reclaimer slept whenever private memory had the turn and nothing to evict. Each batch also listed every shared mapping of every process. | The auditor fixed both in 4cc760d. It takes 11 s on the same busy host, and 38 s with only the first fix. Most of the rest is in `mmap`. |
| Filling 256 MiB of shared memory under a cap of 96 MiB took 0.7 s alone, 1.2 s with 30 idle children, and 5 to 8 s with 300. | Two thirds of a profile of the pager is the check for pins: the kernel's migration visits every mapping for each page. | Open |
| After the failed run, `status` said that each volume "waits for" a storage blade that was live and empty. The manual says to start that blade. | The note names the group's members, and does not say that one has returned without its copy. | The note now says so, and what to do. |

We first blamed the listing of mappings alone for the 85 s. Fixing it gave 67 s, and `strace` then showed the sleeps.

## Not covered

The audit does not cover full tables, the client library outside `gaps`, `volume mount`, restarts of detached tasks, upgrades across
hosts, trims that race hot writes, or clocks that drift. Of several racks it judges only the first. Its domains have 8 tasks, so it
says nothing of notices to thousands. It counts deaths that no fault caused, and does not fail for them.
