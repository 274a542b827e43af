# Pages stay on TCP

**The problem.** Heartbeats and pages use separate TCP connections, whose recovery the kernel times, so [probes](a-stuck-link-is-replaced.md) must replace the stuck ones. The rival is one datagram path for each pair of
hosts, which carries both, puts heartbeats first, and has one window. To win it had to beat a stall of the cut plus 0.05 s, without losing throughput.

## What was built

Commit 2c0694dd8, "Carry all links between two hosts on one QUIC connection, for comparison". Parts and tasks are separate processes, so one path needs a gateway on each host. A `Transport` sends plain frames to it on a local socket,
and it gives each link a stream of a `quinn` connection. Whole racks ran on it unchanged. We gave it what we could:

- **No backoff.** QUIC's timer doubles as TCP's does. So the gateway pings every 10 ms, and a wrapper around the congestion controller makes room for each ping.
- **Real-time priority.** At nice -15, a lone request took 1.7 ms. With that priority it took 0.7.
- **One layer of encryption,** segmentation offload, and buffers of 8 MiB. BBR in place of CUBIC gave 6 to 18% more in one run.

## Results

`testing/bench/bench-links.py`: five namespaces on four shared cores, release builds, three runs of 3 s in turn, every answer checked. Each cell has the least and the greatest run.

| | QUIC | TCP with probes | TCP alone (5d746d2a) |
| --- | --- | --- | --- |
| Two deep clients, thousand requests a second | 32 to 44 | 181 to 226 | 164 to 259 |
| The same, µs of processor time for each | 89 to 111 | 14 to 17 | 13 to 16 |
| Sixteen thin clients, thousand a second | 6.6 to 8.9 | 28 to 36 | 29 to 36 |
| A lone request, median µs | 713 to 881 | 92 to 115 | 61 to 109 |
| Stall after a cut of 300 ms | 327 to 336 | 321 to 344 | 470 to 478 |
| Stall after a cut of 600 ms | 633 to 650 | 625 to 646 | 998 to 1,233 |
| One packet in 50 lost: longest stall, ms | **23 to 36** | 165 to 327 | 211 to 663 |
| The same, thousand requests a second | 7 to 8 | 18 to 23 | 19 to 20 |
| 200 Mbit/s with a queue of 8 MiB: longest stall, ms (two runs) | 696 and 738 | 738 and 1,451 | A takeover (one run) |

In the other runs of the last row the narrow link was the standby's, by a mistake in the script.

**TCP stays.** QUIC ends a cut no sooner, and costs six times the processor time. The gateways took 62% of all time, in a flat profile: no function had over 1.4%, and the cipher had 2%. So the cost is that of single packets
and of two more hops, and no one fix would remove it. Without the gateways' whole share, the rest would still cost twice what TCP does, part of it polling. A QUIC connection for each link would save the hops, and lose the shared window and the priorities. We did not build that.

**What QUIC does better** is loss. It repairs the last packet of a request in about 30 ms, where TCP's floor on page links is 200 ms.

**What the probes cost** is below the noise. TCP with probes was 10% faster, 4% slower and 13% slower than 5d746d2a in the three rounds, and that includes every other change since.
