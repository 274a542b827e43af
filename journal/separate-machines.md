# On separate machines

The simulator and one host leave out real partitions, TLS links, tunnels that lose their state, and disks that lose power. So the
same checked load (`fatewire chaos --no-faults`) ran in more settings. No promise was broken in any.

| Setting | Faults | Operations | Declarations |
| --- | --- | --- | --- |
| Four network namespaces, four runs, 420 s in all | One host at a time cut off, deaf, mute, cut from one peer, paused, dark or replaced. In one run each host's wall clock jumped by up to 400 days every 5 s. | 3.3 M | 385 |
| Four 2-core machines, 270 s | Two-way and one-way partitions, one of every host from every other; a pause; a power cut of each server; wall clocks moved by 400 days and by an hour; one machine destroyed and replaced after 90 s | 1.4 M | 110 |
| Four 4-core machines, 260 s, at commit 654a966 | Two-way and one-way partitions, one of every host from every other; a pause; a wall clock moved by 400 days; a power cut of two servers; the third destroyed, and replaced a minute later | 1.7 M | 112 |
| 24 machines, one part on each, 22 s | The active switch and a memory blade killed | 0.28 M | 16 |

The namespaces found one thing, a blade that rejoined every second while cut from the switch alone
([hearing of a crash](hearing-of-a-crash.md)).

## A fleet, a rack to a machine

The first fleet had 21 racks. Its median from kill to last notice was 79 ms, with 200 tasks on four cores, and we could not split that
at the declaration. Once the benchmark could ([placing a declaration](placing-a-declaration.md)), a second fleet of 24 showed where it
went. Its very first start also left five racks without a switch
([a first start that looked like a loss](a-replica-cannot-trust-its-disk.md#a-first-start-that-looked-like-a-loss)).

| Every rack at once, ms | Runs | Declaration to last notice | Runs over 50 ms |
| --- | --- | --- | --- |
| Before | 54 | 9 to 110 | 32 |
| Exits spaced by how many processors share a core | 69 | 5 to 36 | 0 |
| The same, after the lanes and the rebuild had changed too | 480 | Each rack's median 16 to 39, worst 83 | 10 |

**Wrong guess:** the tunnels, or the controller. The switch proposes within about 2 ms of the kill. The ruling follows at 7 to 9 ms
when one rack fails, and at 12 to 25 ms when all do and five 2-core replicas serve them together. The first notice comes some 4 ms
later. All the rest was on the rack's own machine.

**Exits got ahead of notices again.** A processor put its failed tasks' exits off by 1 ms for each other task of its own, which had
been tuned with a core for each processor. Here 32 shared four cores, each had six tasks, and 200 exits began after 6 ms.

| Option | Verdict |
| --- | --- |
| Always wait 50 ms | A task that fails alone would linger for nothing, and the exits would still come in a wall. Not built. |
| The notice says how large the whole domain is | A new message, and the size says nothing of the cores. Not built. |
| Multiply the delay and the step by the processors for each core | Chosen. It changes nothing where each has a core. |

**The rebuild takes the cores next.** A profile of five machines showed the threads that touch fresh huge pages on 70 to 90% of all
four cores, 40 ms after the kill. With fewer of them at a lower priority, the bystanders' longest stall fell from about 80 to about
30 ms. They still take up to half of the cores while the last tasks wake. We did not try holding a rebuild back for the 50 ms of the
notices, which is the next step; it would lengthen the time with one copy by as much.

A controller replica that is killed with the blades costs almost nothing. One that goes silent costs the racks that it leads an
election, about 1.2 s, before their declaration.

## A machine for every part

We grew one cluster to 109, 281 and 444 machines. Three requests for more were turned down for the moment, and we stopped there, so a
thousand has not been tried. At each size
every processor blade ran checked load, while a memory blade and then the active switch of every rack were killed.

| Machines | Racks | Slowest `up` | Survivors' longest stall | Wrong answers, or errors |
| --- | --- | --- | --- | --- |
| 109 | 2 | 0.6 s | 147 ms | None |
| 281 | 5 | 2.0 s | 190 ms | None |
| 444 | 8 | 2.8 s | 177 ms | None |

The stall is mostly the switch's lease, 110 ms with the round trip that we declared, and does not grow. At 281 we killed a controller
replica too and forgot to start it again, which `chaos` rightly reported under promise 10; at 444 we did start it.

One cost was quadratic, and we saw it by reading: every host's `up` polled the status of every rack. Each now asks only about its own.
