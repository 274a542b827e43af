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
