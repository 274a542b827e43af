# One pool of local memory for a host

**The problem.** On a full host, 16 tenants of `others` at half their peaks took 2.5 to 2.8 times native. On average 60% of the capped memory lay idle while
neighbours thrashed, and each miss cost about 150 µs of processor time, so fewer misses were worth more than cheaper ones. A prototype with one polling
arbiter for 16 tasks had reached 1.5 in the same memory, and had never met a fault. `auto` had the same trouble in another form: its reservations went through
the controller's log, and a cache once waited 79 s for a batch job to give one up.

## Where the arbiter lives

A host may have 32 processor blades, of several racks, and each may be paused, killed or replaced by `exec`.

| Option | Against it |
| --- | --- |
| A process of its own | One more thing to start, stop and upgrade. After its death it can lend nothing until every blade has reported, and a stopped blade never does. |
| One blade leads, by a file lock | A stopped leader keeps the lock, and no task starts on any other blade. |
| Each blade owns a part, and they trade by messages | A dead blade's part must be found again, which needs the shared record anyway. |
| **Every blade applies one law to a shared ledger, and carries out its own part** | The law must have no state, and is computed once for each busy blade. |

The total needs no lock: an arbiter writes what it is about to grant, adds up the ledger, and takes it back if that does not fit. The simulation takes each round
apart, and runs other blades and faults between the steps.

The ledger is a memory file that blades find through each other's `/proc/PID/fd`. A file in the cluster folder would be written back to a disk that may be slow or full,
and one in `/dev/shm` would outlive a cluster that was killed. The first lock for finding it was on the folder of locks, which `restart --all` holds too:
a restarted blade waited for 60 s, and the test of the manual's examples showed it.

Arbiters rest for twenty times their work, times their number. So a large host gets slower rounds, and never a busy core.

## What the controller knows

Floors, and the pool's size. Racks share no state, so each may promise a part of the pool. A tenant's quota reaches the blades as a row, and each host keeps
the tenant within it. The exact alternative, a reservation for each loan, is what made the cache wait.

## Floors are never lent

The prototype lent unused floors. A stopped borrower would then break either the floor or the total. Looping `others` used the same memory on average with
floors of 10% and 40% of their caps (1,591 and 1,584 MiB of 1,770), so little is lost.

Where the two still conflict, at a task's start, the task waits. The same goes for a borrower that cannot evict because its remote quota is full. It is served
first, since taking memory back must never end a task, and that lets such a task push others down to their floors.

## `auto`

A price for each automatic task, below which it sells, was considered. It would need the same feedback on measured stalls, with the same debt and the same lead
for growth. So that feedback stays, and only sets the task's maximum. Reservations and their command are gone.

The pager's `budget.rs` is that feedback, and shares nothing out. Its `restraint.rs` stays too, since it does what a pool cannot: on a short host it holds back fixed caps and floors, and ends a task whose unpaged memory grows.

## The law's terms

Eight tenants on eight cores of a quiet machine, with tracing. Cells are each run's mean slowdown. The *rush* is Redis, memcached, clang and Polars, which all peak in the first seconds.

| Variant | `others`, once | The rush |
| --- | --- | --- |
| Bids, with shares for any task that stalls for half of its time | 1.47, 1.57 | 1.7 to 3.3 in eight runs, mean 2.4 |
| Shares from a quarter of the time | | 3.2, 3.2, 2.9, 3.1 |
| A standing bid that favours small tasks: weak · strong | 1.76, 1.71 · 1.67, 1.81 | 2.3, 2.7, 3.3, 2.6 · 1.8, 2.7, 2.6, 1.8 |
| Bids times the square of the slowdown | 1.64, 1.62 | 2.7, 2.3, 1.7, 1.9 |
| A margin of 2, not 1.3 | | 2.6, 2.9, 1.8, 2.7 |
| A bid asks for 4 MiB, not for 12 ms of growth | | 1.8, 2.0, 3.1, 2.0 |

I had expected more fairness to help the worst tenant. It did the opposite: the rush had two states, and earlier shares always led to the bad one. Once tasks stall enough to claim shares,
each gets too little, and so all go on stalling. With no shares at all, though, one looping Tarantool took 6.6 times native. So shares stay, against a need that has lasted five seconds.
[Turns](tasks-take-turns.md) have since replaced that rule.

On four cores of a busy machine, with Redis, memcached, Polars and DuckDB:

| | Misses, thousands | Slowdown |
| --- | --- | --- |
| Shares at once | 48, 119, 112, 95 | 3.6, 5.6, 4.7, 4.7 |
| Shares after 5 s | 29, 17, 34, 36 | 4.3, 2.5, 3.2, 3.1 |
| And bids ask for 4 MiB | 22, 20, 12, 16 | 3.0, 2.8, 2.5, 2.6 |

## What testers found

- A floor was granted piece by piece. One that could never be completed kept free memory idle, and so ended a borrower that needed some. It is now granted whole or not at all.
- A task that waited for its floor was frozen, and so deaf to Ctrl-C.
- Locked pages came out of an automatic cap, which then thrashed in 4 MiB.

## The pool itself

`bench-pool.py`: a floor of 1 GiB came back from a busy borrower in 0.99, 0.39 and 0.49 s, so two seconds cover a few GiB, and no more. Under 20 s of pauses, restarts and kills,
the kernel counted at most 497 MiB of a pool of 512, and 474 on average. With 1,000 sleeping borrowers, four arbiters together took 0.9% of a core, and 4.4% beside eight that fought
for the pool, on a busy machine and without full optimization.

## Open

A paced memcached with a floor of three quarters had a p99 of 17 and 68 ms, against 7 and 8 under a fixed cap of that size. I guessed that with its loan it never misses,
so that its clock learns nothing and a cut evicts hot pages. Much of it turned out to be [refills](refills.md): in other runs it had 55 to 797 ms with them, and 11 to 51 without. The guess is untested for the rest. A fixed cap avoids it.
