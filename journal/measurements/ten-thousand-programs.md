# Ten thousand programs in one rack

**The question.** Does one rack carry 10,000 paged programs through a blade's death and a takeover, with exact domains? Our machine has 32,768 process ids, which others share, and
a program takes four to six. So only several machines can answer it.

`testing/audit/check-crowd.py` ran on virtual machines of 8 cores and 32 GiB, joined by tunnels in user space with a round trip of 2 ms. Each program has 4 MiB under a cap of 4 MiB, and one in ten has no mirror.
In the runs with faults, 30 programs on each machine work at periods from 10 to 300 ms, and the rest sleep.

| Programs | Machines | Result |
| --- | --- | --- |
| 2,400 | 6 | Passed. The blade took exactly its 34, and the rack was whole after 7 s. |
| 10,002 | 6 | The blade took exactly its 133, whose notices took 90 ms, and the rack was whole after 36 s. The standby took over by itself meanwhile, and nobody died of that. In the final check, processor blades of one machine were declared silent, so the run **failed**. The other five machines' programs found every word right. |
| 10,002 | 6 | **Failed** as the programs started: three processor blades were declared silent on a machine that had idle cores. The switch's machine had none, so we think that its tunnel was starved. |
| 10,004 | 8, with the switches on their own | The blade took 138 tasks, and no processor blade died. Rebuilding 2,846 small groups took 60.2 s, just over the script's minute, so the run **failed**. |
| 10,002, waking | The same | Every word was right, through four takeovers that nobody asked for. In turns they took 23 to 28 s on each machine, and together 39 to 44 s. |
| 10,004, twice, at 2869a38c with the later turns | 8 others | Both **failed** as the programs started, with over 60 takeovers each. The switches' machines lost much time to other guests in the first, so the second moved them, to no effect. A few programs never began. |

No run gave a wrong word. The rows above the last are from before pages were packed, links were expedited only beside bulk, and rebuilds used the whole rack.

## The runs that passed

**The next question** was which heartbeats go missing on a saturated switch. That showed only between machines, so eight had to answer it: six for the programs and blades, and two for the switches.
The answer is in [takeovers fed an overload](../bugs/fate/takeovers-fed-an-overload.md). These are all the later runs of `check-crowd.py faults --size 4 --busy 30`, with 10,002 programs and the topology's defaults.

| Build | Result |
| --- | --- |
| 70d4aa69 | Given up, after 33 takeovers in the first minute |
| With the first fixes | No takeover, and an exact domain. Rebuilding took 66 s, so it **failed**. |
| That, and small groups rebuilt many at once, on slower machines | 29 takeovers, and it **failed** before the first kill. |
| The same, with four pipelines | It does not count: we ended it during the last check, and its switch was never killed. Three times a blade of one machine was declared silent. |
| Nearly b548e845 | **Passed.** The blade took exactly its 126, and the rack was whole after 19 s. The switch took none, and the rack was whole after 3 s. All 9,876 survivors found every word right. |
| With more patience for a crowd | **Passed.** The blade took exactly its 123, and the rack was whole after 16 s. The switch took none, and the rack was whole after 6 s. One needless takeover followed. All 9,879 survivors found every word right. |

**The script had a hole.** A part is killed by the script on its own host, and the switches' hosts ran none. The step then waited a minute and passed. It now fails unless the part is declared dead, and every host takes part.
We do not know whether the run of 2,400 killed its switch.

## Idle programs

With all 10,002 asleep, the programs' own processes took 0.30 cores and the whole rack 1.2, against a target of one. The largest shares were the porters with their holders, the controller's replicas, the processor blades and the switches, at 0.2 to 0.3 each.
Each program had six threads beside it, against a target of three. [Five](../decisions/an-idle-program-dozes.md#five-threads-not-three) are the design's. The sixth is in the pager, and is probably the one that prints warnings: it stays once a task has had to say that it waits.

## The programs that never began

They were stopped by a signal, with no fault made. The first thread is traced until its command begins, and was listed for the guard meanwhile. A lapse of the lease then brought a SIGSTOP, which could arrive
once the thread was untraced. `a-lease-that-lapses-at-the-start-stops-the-program` hangs a start within seven tries, also at 2f406823. That thread runs none of the user's code, so it is no longer listed.

## Waking together

These are single runs of 1,000 programs on 8 cores, beside other work on the same machine.

| Build | Fifty at a time, s | Together, s |
| --- | --- | --- |
| Dozing, with no turns | 2.0 and 2.3 | 3.3 and 3.3 |
| Turns, and remote copies that lapse | 2.1 and 2.4 | 7.5 and 6.1 |
| The same, with both sweeps after the lapse | 2.7 | 3.3 |

With no turns, the pager's time for each program rose from 10 to 19 ms. A profile put that in its loop, its scans and its servers, whose timers run for as long as the whole crowd does.
The second row compares unlike sweeps, we think: only the later one came long enough after the filling for copies to have lapsed, and its controller worked seven times as hard. The script now waits for that before both.

| Admission | Verdict |
| --- | --- |
| Wait while the host's run queue is long | Other software's load would delay every program. Not built. |
| Turns of at most 0.5 s | The waking run above. They admitted twice what the switch served. |
| **Turns that end by processor time** | Not run on several machines. A program that ended in its turn first kept it, and 1,000 exits took 30 s. |

**The target of 1.3 is still missed, and we have no newer figure for 10,000.** On the machines of the runs that passed, a sweep in turns took 70 to 130 s, where the earlier ones took 23 to 28. We did not alternate the builds, so we cannot say how much is the machines'.
The switch's tunnel was full, and its machine lost up to a third of its time to other guests. On the programs' machines the pagers took 100 to 200 ms for each program, since their timers run while they wait.
Both sweeps of all together were ended by the script, for taking over half of the process ids. On so slow a rack a turn's 3 s probably run out before its program has its pages, so more are admitted than finish.
Turns that last while their program waits for the rack would bound that, but one stalled program would then hold up its tenant's others. That is not built.
The same sweeps found [a hang](../bugs/fate/a-lost-express-read-held-writes.md).

## Notices

On five cores, the last of 10,000 library tasks had its notice 2,617 ms after the declaration. With exits put off for up to 1 s in place of 100 ms, that is 169 ms, in one run each. The exits still stall bystanders for 1.6 s.
**That change, bfbdd977, was taken out again.** The library promises that a failed task waits at most a second for its turn, and two tests of that failed.

| Option | Result |
| --- | --- |
| Exits begin when the notices have ended | A library task does not confirm its notice, and a processor blade knows nothing of the others on its cores. Not built. |
| **The delay grows with the tasks for each core, up to half of that second** | 158 and 209 ms, alternated with 3,102 and 2,677 at 70d4aa69 |

The target of 150 ms is just missed. The first notice comes after 30 ms, and 10,000 wake-ups of [about 64 µs](crash-to-last-notice.md#survivors-go-on-at-the-ruling) fill five cores for 128 more.
Bystanders still stall for 2.2 s, where they did for 2.6: the exits take about three seconds of those cores, and the promise lets all of them begin within one.

An untraced program had no exit stop, so it freed its memory at once, and exits took two thirds of the cores during the notices. The pager now seizes each process before it kills it. For 750 programs on 8 cores,
the worse of two runs went from 76 to 34 ms after the declaration, and from 115 to 82 ms after the kill. Putting off the signal itself would have been as quick, but the signal is the notice.

## Targets on which we did no new work

| Target | Where it stands |
| --- | --- |
| Kill to last notice for 3,000 programs, 50 ms | [The profile and the designs](crash-to-last-notice.md#two-small-changes-that-work-only-together) are from earlier. One later pair, with traced programs, gave 78 ms at 1f194d9 and 104 at 70d4aa69. We have not profiled that loss. |
| Survivors' stall when the switch is killed, 40 ms | It is [the lease, and about 12 ms](../decisions/a-second-opinion.md#a-killed-switch), and more under load. Neither of the two designs there was built. |
