# One rack on nine machines

## The questions

Network namespaces share one kernel, one clock and one pool of memory, and a sender's core runs the receiver's TCP. So they leave these open:

1. Do programs keep every answer right when a blade's machine, and then the active switch's, really disappears under load? How long do they stall?
2. Can a rack hold more checked data than any of its machines has memory, and how long does it take to rebuild a blade of that under load?
3. What limits the page path when bytes cost something, and does compressing pages then pay?

The fewest machines that show this are two for the switches, two for programs, and five for blades, so that four still hold both copies.

## The run

It was made once, at 2869a38c, on nine virtual machines with 8 cores and 31 GiB each. They were joined by tunnels with an MTU of 60,000, whose speed varies between runs. The topology had four pipelines and a `round_trip` of 10 ms.

```sh
testing/hosts/check-machines.py play --dir DIR --programs 11 --mib 2048    # on each of two machines
```

So 22 programs held **44 GiB** that does not compress, a quarter of it local. 34 GiB was remote, and the blades held 69 GiB.

| Step | Result |
| --- | --- |
| Filling | 155 s |
| The machine of the fullest blade is destroyed | No task failed. The longest touch in that second took 48 ms, as in some seconds before it. |
| Its rebuild, under load | 17.8 GiB in 291 groups took **65 s**, which is 0.28 GiB/s. The four other blades ended within 2% of each other. |
| The programs meanwhile | Their rate fell by up to half. Their longest touch took 200 ms, and in most sampled seconds under 40. |
| The machine of the active switch and a controller replica is destroyed | No task failed. The longest touch took **316 ms**. |
| Every page is checked | All were right, after 140 s. |

Nothing else was declared dead or slow. The copies were not scrubbed.

## What limited it

The network did. The switch's machine sent 0.5 GB/s, with its tunnel using most of a core, and a lone read took 3 ms. The programs' machines were two thirds idle while they filled. Each cell has two runs:

| | 1f194d9 | 454490c0 |
| --- | --- | --- |
| A lone read's p50, ms | 3.2, 3.3 | 3.0, 2.9 |
| Eight deep clients, thousands of operations a second | 73, 68 | 103, 107 |
| 96 thin tasks | 24, 21 | 25, 21 |

With [compressed links](../decisions/fewer-bytes-between-hosts.md), eight programs that each scanned 128 MiB of headers and libraries ended in 28 s. Without, one of them had ended when they were stopped after 35 s. That is one run each, far below the tunnel's rate, so it does not answer the third question.

## What namespaces had not shown

- **A full link makes requests wait for over a second.** While the programs filled, they reported 256 times that a request had waited for a second. The relays' trunks had up to 4 MB unsent. On a slow network a port that evicts in bulk
  stays under the 8,000 requests a second at which it would leave the trunk, so other tasks' reads can queue behind its writes in one TCP stream. [Overflow trunks](../decisions/a-miss-on-a-full-link.md) have since ended that.
- **The blade's death stalled nobody,** while the switch's cost over twice the 139 ms of one host, since leases follow `round_trip`.
- **Polling is dear where it gains nothing.** Each blade kept up to four cores busy while the programs filled, to save tens of microseconds in 3 ms. Lanes should poll only where the round trip is short.
- **A rebuild took over half of the switch's link,** so on such a network it is the link that sets its rate, and not the number of blades.
