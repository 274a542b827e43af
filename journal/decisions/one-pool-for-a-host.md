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
