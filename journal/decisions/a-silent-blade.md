# A blade that is silent, or slow

## The problem

A paused blade stopped its readers and every program on it for a second, until it was declared dead. Declaring sooner would kill
healthy blades on busy machines, and acknowledging a write on one copy would break the first promise. A disk that did 20 operations
a second was never declared at all, and every flush waited for it.

## Reads

| Option | Verdict |
| --- | --- |
| Ask both copies every time | It doubles the blades' reads. Not built. |
| Move a late read to the other copy under a new ticket | If both copies take longer than the timeout, no answer ever counts. Not built. |
| Ask the other copy too under the same ticket, and take the first answer | Chosen |

The second fetch may see a write that came after the first, so the read's gate is raised to that write. While a copy is silent the
group sequences no more writes, since each would close its page to readers for the rest of the second.

**What is left.** A page whose write was in flight when the blade went silent cannot be read until the declaration: the live copy
has only the new value, which a failure could take back. Blades could keep the old image until the write is confirmed, at the price
of a frame for every overwrite. A client whose port is full of waiting writes can send no read either, and a group that must open
during the silence waits for it to end.

## Programs

A program evicts as fast as it faults, so reads alone do not help it.

| Option | Verdict |
| --- | --- |
| Keep every unacknowledged page locally | At 50,000 evictions a second that is 200 MB over the cap. Not built. |
| Ask the controller for another stripe at the silence | The controller may be on the silent host. It is done only when the other stripes run out, and off the path of any fault. |
| Have stripes on other blades beforehand | Chosen, for tasks that outlive any one blade |

Two pairs of blades double the pairs whose death together ends the task, and change no single blade's domain. With two hosts of
blades every pair spans both, so a silent host still stops a program that keeps writing.

`testing/bench/bench-faults.py stalls cache --only 'blade silent'`, on 16 cores of a shared machine, in milliseconds:

| Median and worst of three, with next to no other load | 6ad22e0 | Now |
| --- | --- | --- |
| The longest read of a client that only reads | 957, 965 | 31, 31 |
| The longest request of a client that also writes | 956, 973 | 931, 935 |
| p99 of memcached at 50% local and 10,000 requests a second, over 2 s | 989, 994 | 104, 147 |
| Its longest request | 999, 1008 | 116, 155 |

At 1 M operations a second the longest read took 43. Beside that load the cache's longest request took 140 to 340 with or without a
fault, since it has to share its cores with threads that poll.

**Wrong guess:** that each group could find out for itself. A cache has several stripes, so a pipeline's groups now share what they find.
That and checks every 10 ms in place of 15 took the cache's longest request from 155 in one run to the figures above.

**The cache's stall beside a load is mostly a backlog.** These are its longest requests at 83d3950, as the range of four 8-core machines' medians of three runs.

| Other load, operations a second | No fault, ms | A silent blade, ms |
| --- | --- | --- |
| 1,000 | 7 to 14 | 25 to 58, and 87 at worst |
| 100,000 | 28 to 312 | 45 to 342 |
| 500,000 | 27 to 340 | 147 to 508 |

An earlier build, on two slower machines, took 1.3 and 1.4 s in the last cell. There the lanes and the load's clients used about six cores, and the cache and its pager wanted nearly two. The cache's workers waited for a
core up to four times as long as they ran, with or without the fault, and they kept running through the silence. Nothing was changed for this: it takes cheaper faults, or more cores.

## Slow disks

A fixed limit on latency would move every copy of a rack whose disks are all slow. So a copy is compared only with its mirror, which
gets the same writes. Dropping the slow copy at once would end the stalls sooner, but would leave one copy for as long as the rebuild
takes. It stays until the new one is whole, and flushes are slow until then.

A slow link looks the same as a slow disk, and copies moved to the other disk of the same host. Leaving that host does help, so the link still counts.
But no copy now moves to a blade whose heartbeats take over 20 ms, since those wait for no disk. Only the simulator has shown this.
