# Tasks take turns

**The problem.** In a looping crowd, the pool's worst tenant took twice as long as under fixed caps. And where tenants keep their memory, the pool gained little: `steady` took 3.7 times native on four cores, against 5.2 under fixed caps.

Traces of each task's cap, bid and stall showed two causes.

- **Need was a threshold that the worst cases missed.** A task had its share only after it had stalled for over half of its time for 5 s. But a pager counts a stall from when it hears of a fault until it has answered, and on a full host
  much of the wait is for a core, before and after. A Redis that ran at a seventh of its speed showed 0.45 to 0.6, and Polars sat at its floor for 8 s with 0.45.
- **Once met, it made everybody thrash.** Each task that claimed its share took it from one that fitted, which claimed its own 5 s later. The pool then was the fixed caps, and stayed so.

A thrashing task also costs the others their cores. In every trial the crowd's slowdown followed its processor time.

## The decision

Each task has a *lag*, which grows while it stalls below its share, and falls while it has more. Its bids double with each 1.5 s of lag, so there is no threshold, and no state in which all have just their shares.
A batch job that is outbid and thrashes *yields*: its faults go unanswered, as [a build's compilers' do](processes-take-turns.md), until its bid has grown enough to win a turn.
It then bids as if it had 6 s less lag, until it has its share again. That makes waits and turns several seconds long, which is what moving its memory takes. From 10 s of lag a task has its share whatever others bid.

**The roofline** is a host that runs only what fits, and never pages. Its cores are full either way, so the last tenant ends as it would with nothing remote, at about 1.3 times native, and the others end sooner.
A mean below 1.3 therefore says that some went first. The processor time over native, which no order improves, is the stricter figure.

## Each part's gain

All at 50% local with tracing. A cell is the mean slowdown · the worst tenant's · thousands of misses. The trial's switches are in 959223ec5, "Try a bid for growth".

| Once | `steady`, 4 tenants on 4 cores of a busy machine | `dense`, 8 on 8 of a quiet one |
| --- | --- | --- |
| Fixed caps | 5.18 · 11.3 · 1,585 | |
| The old law | 3.68 · 4.5 · 520; 3.75 · 4.8 · 543 | 1.90 · 2.7 · 148; 1.88 · 2.6 · 235 |
| Bids alone, without shares | 2.25 · 2.8 · 208 | |
| Lag, and nobody waits † | 2.36 · 2.9 · 156 | 1.81 · 2.2 · 216; 1.52 · 1.9 · 147 |
| **Lag, and batch jobs wait** | 1.56 · 1.8 · 63; 1.55 · 1.9 · 48 | 1.29 · 1.7 · 33; 1.30 · 1.9 · 94 |
| They wait even beside idle cores † | 1.57 · 1.9 · 68 | 1.36 · 1.7 · 93 |
| Servers wait too † | 1.41 · 2.0 · 12 | 1.22 · 2.1 · 86 |

| Looping, 8 tenants on 8 cores, one run each | `steady` | `dense` | `others`, beside a paced cache |
| --- | --- | --- | --- |
| The old law | **A tenant had not ended after 110 s**, against 11 natively | 2.25 · 4.0 · 309 | 2.03 · 3.1 · 232 |
| Lag, and batch jobs wait | 2.19 · 7.0 · 645 | 1.76 · 3.6 · 174 | 1.59 · 1.8 · 140 |
| The same † | 2.80 · 9.7 · 485 | 2.31 · 6.2 · 269 | 2.31 · 5.5 · 408 |

† These also let a task bid for its growth, before any page had come back. That gained nothing once, and **lost in every loop**: each new job took memory from the caches that were using it.

Servers are never made to wait, since their clients would. They were the worst tenants in the loops, so a second of their stalls now counts three times in their lag, and a lone miss is priced at 80 µs, not 40.
Together those took a looping Redis from 9.0 to 6.7 in single runs, at which it had its share on average.

## Servers first

A server that is outbid burns cores for as long as that lasts, while a batch job that is outbid costs nothing. So the same page is worth more to the server.
These are every run's mean slowdown, with eight tenants on eight quiet cores, the variants in turn. The *mix* is Redis, memcached, g++ and Polars.

| | The mix, once | Looping · its worst tenant | `dense` at 25% | `others`, looping · a paced cache's p99, ms |
| --- | --- | --- | --- | --- |
| Turns, as above | 2.04, 1.48, 1.35, 1.43, 1.65 | 1.81, 1.60 · 2.7, 2.5 | 3.13, 1.62, 1.83 | 1.77 · 13 |
| A loss that fades over 2.4 s, not 0.8 | 1.50, 1.43, 1.54, 1.53, 1.56 | 1.85, 1.68 · 3.5, 3.2 | 2.40, 2.28, 2.81 | 1.71 · 11 |
| Outbid servers get the handicap too | 1.36, 1.50, 1.39, 1.36, 1.34 | 1.64, 1.66 · 3.0, 2.3 | 1.68, 1.57, 1.48 | 1.58 · 12 |
| A server's bids count four times | 1.26, 1.22, 1.20, 1.22, 1.22 | 1.55, 1.46 · 3.7, 2.7 | 1.50, 1.24, 1.27 | 1.76 · 10 |
| That, with the handicap, and servers bid for growth | 1.28, 1.27, 1.24, 1.15 | 1.42 · 2.9 | 1.45, 1.19, 1.13 | 1.63 · 16 |
| That weight, the slower loss, and no refills for servers | 1.25, 1.17, 1.11, 1.07 | 1.47, 1.23 · 3.7, 2.6 | 1.26, 1.19, 1.30 | 1.62 · 8 |

Servers got the weight, and they alone the slower loss. They keep their [refills](refills.md), without which a `SAVE` takes a miss for each page. The batch jobs pay: in the loops, g++ went from about 2.2 to 2.6, and DataFusion from 1.8 to 2.7.
A program can claim the weight by opening a socket, but lag still gives the others their shares.

## A model

Real crowds take a minute each and differ by a fifth. So the real arbiter also ran against a model of 16 tenants with miss curves, on shared cores: three mixes, each once, looping, ten times as long, and at 25%.
Its fixed caps and its old law came out near the real ones, and it flatters the new law by about a fifth. It is now a test. The switches are in 8c9f73379, "Try the law's terms on a model of a full host".

| Twelve cases | Mean slowdown | The worst tenant |
| --- | --- | --- |
| Fixed caps | 5.56 | 17 |
| The old law · without its shares | 2.67 · 2.13 | 9.4 · 14 |
| Lag, and nobody waits | 2.24 | 6.3 |
| Lag, and batch jobs wait | 1.44 | 4.3 |
| A handicap of 3 s · 9 s | 1.50 · 1.41 | 4.6 · 4.2 |
| Doubling in 1 s · 3 s | 1.51 · 1.38 | 4.1 · 4.3 |
| Lag that falls half as fast as it grows | 1.56 | 3.8 |

The terms lie on a plateau, but for the last. If lag only builds up, a long crowd drifts into the old state, where all are in need.

## What it costs

- **A job that does well at its share can lose.** A looping g++ took 2.0 under its fixed cap, and 3.5 in the pool, while memcached and Go went from 12 and 9 to 1.6 and 1.0. The promise is a share of the memory on average, and no longer at each moment.
- **So can a short job in a pool that is short only at first.** With 16 tenants of `others`, DataFusion took 2.5 to 3.3, against under 2 before, and the mean did not clearly change. That machine was disturbed, and one more run took 5.77, with 11 for DataFusion. It was not repeated.
- A waiting job nibbles at those that fit, since their price fades when they do not fault. Each bite wakes it for a moment.
- Whoever waits for a batch job through a pipe or a file's lock waits with it, for 20 s at most.

## `--queue`

A job that declares its size need not grow, be outbid and be evicted before it waits. Giving it that size as a floor would keep memory idle for its whole life. Letting it bid from the queue would take from jobs that fit, whose price has faded.
So it only waits for free room, and then counts for its size against those behind it. It has not been timed.
