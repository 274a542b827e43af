# Takeovers fed an overload

**How it showed.** As [10,000 programs](../../measurements/ten-thousand-programs.md) started on six machines, the switches replaced each other every 1.5 s, mostly for `CutOff`.
It came back at the first try, at 70d4aa69: 33 takeovers in a minute.

**Wrong guesses.** We suspected the trials of [lease-7b](stalls-that-caused-no-takeover.md), which were new, and then that processors' handshakes queued behind their ports'.
The trials give `Stalled` and not `CutOff`, and the accept thread was nearly idle. The earlier build had probably only had quicker machines.

## The cause

The network into the switch was full: round trips rose from 2 ms to 20 or 60, and a quarter of the retransmissions were lost again. Only the active switch's links carry pages,
so the standby looked better whichever switch it was. Five things then made that worse.

| Loop | Evidence | Fix |
| --- | --- | --- |
| A takeover has every request sent again, so the successor meets a fuller link. | Each switch lasted 1.2 to 1.7 s. | A loaded switch that suspects congestion gives way only as a last resort. |
| TCP waits 200 ms, then 400 and 800, so one lost heartbeat was overdue and three were a silence. | About 90 timeouts a second on each machine | Control links retransmit after 30 ms, and six times before they back off. |
| Each change in the unheard parts cost two passes over all the rows, and each changed group had every blade list its copies. The supervisor then read heartbeats late. | It took a whole core: two fifths in `Loss::of`, and a quarter in the lists. | A standby that misses only a subset needs no comparison. The rest is paced. |
| A pipeline kept 1 MiB of waiting writes, and had the rest sent again. | It received 2.65 GB while it sent 3.06, where two mirrors give one to two. | It keeps 32 MiB once it serves other hosts. The ratio became 15.8 to 30.3. |
| With both mirrors' accounts full, each answer moved every waiting group to the other mirror's queue. | `route` and `take_turns` led the pipelines' profile. | A busy account stops at its first wasted turn. |

A processor blade could also die of its lost heartbeats while its pages arrived. Its relay's frames now count as signs of life, as a blade's do, for up to five times `silence`.

## Options

| Option | Result |
| --- | --- |
| Be patient for 10 s after a false alarm, or after a predecessor gave way | No takeover on one set of machines. But the simulator requires a prompt takeover for a fault soon after another, and four scenarios failed. |
| That, but only under load | They pass, since an idle link cannot be full. On machines that lost up to 28% of their time to other guests, there were 29 takeovers in 160 s: 15 for `Gone`, 6 for `Stalled`, and 4 each for `Slow` and `CutOff`. Idle storage blades were declared dead. |
| Quick retransmissions on every link | It was in both runs above. With segments of 60 KB every link counts as thin, so pages gave no way to heartbeats. Only control links have it now. |
| **Also: any takeover from a live switch is a sign; a congested switch takes long leases, asks for no trials and waits longer for silent parts; and its standby waits a second** | No needless takeover or death in two runs, while the switch's machine lost up to 43% of its time. But with sweeps of all programs only 12 s apart, a later build had 33 takeovers in six minutes. No task failed. |
| That, and a rack of 256 tasks always counts as loaded | We guessed that the suspicion had lapsed, and were wrong: 38 takeovers in seven minutes. A new line in the log showed parts that really were silent for 3 to 7 s, and page links stuck for 4. |
| **That, and such a rack waits four times as long** | None in seven minutes of the same sweeps on the same machines, with a switch killed in the middle. A first sweep took 83 s, and not 240. Two other runs had one each. |
| The controller refuses takeovers that come too often | It cannot tell which of them would save a host. Not built. |
| A window of writes in each relay | One silent blade's writes would fill it, and stall the other tasks. Not built. |

The first rows each ran on other machines, so none shows what one change gains alone. Four pipelines in place of eight, which halves the links and the polling, also ended the takeovers of the second row, but not the deaths.

**The cost.** On several hosts, and under load, a real cut or pause that comes within 10 s of such a sign takes 3 or 4 s to act on, and not 0.5 or 1. With 256 tasks that is 12 or 16 s, and a stuck data thread gets 20 s, or 80 on a storage blade. Crashes are as quick as ever.
Such a switch that goes silent is replaced after a second, and not a tenth. The standby first waited only under long leases, but in the simulator each successor was deposed before it had them. So renewals now say `Congested`.

**Left.** The first overload can still cause one takeover. A part that gets nothing through for that long dies. The rack still fills the network, since its thousand links to one switch are too many for TCP to slow.
A task whose writes are late grows its region, since it cannot tell an overload from a silent blade, so 10,000 programs had up to 25,000 mirror groups, by our estimate from one blade's.

**Tests.** Five scenarios in `takeovers.rs`, `lost-heartbeats-kill-a-processor-whose-pages-arrive`, and tests of the scheduler and of parked writes.
The retransmissions and the supervisor's cost have none.
