# A miss on a full link

## The problem

[On nine machines](../measurements/one-rack-on-nine-machines.md), requests waited for over a second while programs filled their memory, and the relays' trunks had up to 4 MB unsent.
A port leaves [its trunk](sharing-a-hosts-links.md) above 8,000 requests a second, which no port reaches on a full link. So one TCP stream had every task's evictions ahead of every task's misses.

`bench-hosts.py --only full` shows it on one machine. A token bucket lets one host send 400 Mbit/s, and its own queue adds 7 ms. A lone reader runs beside 48 clients with 128 requests each.

## Options

| Option | Verdict |
| --- | --- |
| A deep port gets its own connection | Every pager's evictions are deep, so connections would grow with tasks. |
| The relay holds bulk back, behind a window | A small window wastes a long link, and a large one is the same queue. Requests that stall, such as a held task's or a metered tenant's, would fill it for everyone. |
| The relay holds bulk back while the socket has unsent bytes | It does nothing for answers, which queue in the switch. |
| One trunk for reads and one for writes | A miss still waits behind deep readers' answers, and a light load's batch becomes two packets. |
| The first trunk takes 32 requests of any kind, and the rest overflow to one trunk for reads and one for writes | Built first. Bulk kept those 32 places full, and a task's lone writes waited for seconds behind the bulk. |
| **The first trunk takes four reads from each port, and 32 light requests in all. The rest overflow by kind: reads or writes, light or bulk.** | Chosen |

The relay judges depth by the switch's own rule, `Pace`. It dials an overflow trunk when it first needs one, and holds nothing back. Requests in flight together could already apply in any order, so a port sees no difference.
An overflow trunk says what it is, so that the switch does not expedite it.

## A second queue

That made a full link out of the *switch* worse. A pipeline used [its express link](demand-reads-first.md) to a blade only within 5 ms of the arrival of bulk. Bulk now came in rare bursts, while half a megabyte of it stayed queued for a blade.
Bulk now counts as present until at most 32 pages are in flight to the blades.

## Gain

These are the reader's latencies in ms, with the range of the runs, on eight cores of a busy machine.

| Build | Runs | The tasks' link is full: p50 | p99 | The switch's link is full: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 70d4aa69 | 2 | 1,971–2,366 | The same, from one read | 1.6–15 | 29–35 |
| Overflow trunks | 1 | 7.1 | 221 | 44, and 116 on shared cores | 59 |
| And bulk counts while in flight | 3 | 7.0–9.6 | 13–16 | 1.2–19 | 30–73 |

Bulk ran at 19 to 20 thousand operations a second on the tasks' full link, against 22, and at 7 on the switch's either way. Without a limit, deep and thin loads stayed within the noise: 210 against 214, and 98 against 102.

## What is left

- A miss waits in the network's own queue, once for each full link that it crosses. If that queue drops its packet, it waits for TCP's 200 ms, which is probably the 221 above.
- TCP shares a link by connections, so twenty deep ports on a trunk get no more of it than one port with its own. Their writes took up to 6 s here. A fault that needs room waits for its own task's evictions.
- A fault's read-ahead is light, so it can wait behind other tasks' read-ahead.
