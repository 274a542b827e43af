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

No run gave a wrong word, and none with faults at this size passed whole. The rows above the last are from before pages were packed, links were expedited only beside bulk, and rebuilds used the whole rack.

## The takeovers are open

In the last run the standby's reason was always `CutOff`, every two seconds or so, and no task died of it. The earlier build had at most four, on other machines. We did not find which change matters, if any.
A takeover reopens every group, so one may well cause the next.

**The next question.** Which heartbeats go missing on a saturated switch, and where do they wait? It showed only between machines, so the same eight must answer it.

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

## Notices

On five cores, the last of 10,000 library tasks had its notice 2,617 ms after the declaration. With exits put off for up to 1 s in place of 100 ms, that is 169 ms, in one run each. The exits still stall bystanders for 1.6 s.
**That change, bfbdd977, was taken out again.** The library promises that a failed task waits at most a second for its turn, and two tests of that failed. Exits should begin when the notices have ended, and not after a fixed time.

An untraced program had no exit stop, so it freed its memory at once, and exits took two thirds of the cores during the notices. The pager now seizes each process before it kills it. For 750 programs on 8 cores,
the worse of two runs went from 76 to 34 ms after the declaration, and from 115 to 82 ms after the kill. Putting off the signal itself would have been as quick, but the signal is the notice.
