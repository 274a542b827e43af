# On separate machines

The simulator and one host leave out real partitions, TLS links, tunnels that lose their state, and disks that lose power. So the
same checked load (`fatewire chaos --no-faults`) ran in three more settings. No promise was broken in any.

| Setting | Faults | Operations | Declarations |
| --- | --- | --- | --- |
| Four network namespaces, four runs, 420 s in all | One host at a time cut off, deaf, mute, cut from one peer, paused, dark or replaced. In one run each host's wall clock jumped by up to 400 days every 5 s. | 3.3 M | 385 |
| Four 2-core machines, 270 s | Two-way and one-way partitions, one of every host from every other; a pause; a power cut of each server; wall clocks moved by 400 days and by an hour; one machine destroyed and replaced after 90 s | 1.4 M | 110 |
| 24 machines, one part on each, 22 s | The active switch and a memory blade killed | 0.28 M | 16 |

The namespaces found one thing, a blade that rejoined every second while cut from the switch alone
([hearing of a crash](hearing-of-a-crash.md)).

## A fleet

We asked for 24 machines for racks and got 21. Racks did not disturb each other's throughput, as a cell design should not.

Notices did not meet 50 ms there: the median from kill to last notice was 79 ms with 200 tasks on four cores and a controller
behind tunnels. We could not split that at the declaration. `bench fate` compares the leader's wall-clock stamp with its own, and
refused nearly every first attempt because the machines' clocks differ by more than the time being measured. We set the
controllers' clocks a second ahead and kept only the figure that uses one monotonic clock; that also made its check for late
acknowledgements empty for those runs. The benchmark should place the declaration between two reads, as `chaos` does.

In that first attempt one controller host lost power while every rack was failing. Of the six runs that gave figures, three took
0.5 to 0.7 s from the kill, which we take to be the wait for an election.

A run with a thousand machines has not been made.
