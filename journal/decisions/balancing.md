# Moving regions away from busy neighbours

## The problem

New regions take the pipelines in turn, whatever their load will be. Two busy tenants that happen to meet share one core
while others idle, and only `region move` parted them. Reading the code for it showed a second fault: a port never heard
of a move, so its requests still went to the old pipeline and crossed from there.

## Who decides

| Option | Verdict |
| --- | --- |
| The controller polls the switch's counters | It would live in the replica's shell, where the simulator does not reach. Not built. |
| The switch commits its loads, and the state machine decides | A log entry of thousands of rows every second. Not built. |
| The switch chooses, and the controller may refuse | Chosen. A balanced rack sends nothing. |

## What moves

The unit is all of one region's groups in one place, and it goes where the region has none. Moving single groups would
have been finer, but a `run` task's stripes are on two pipelines [on purpose](../measurements/the-time-of-one-fault.md), and each further
blade under a region is one more death that reaches it.

The measure is not a place's load but the *neighbours'*: what the other regions do there. So a lone tenant never moves,
however hot, and a quiet tenant leaves a busy one and not the other way round. A region moves only if that halves its
neighbours' load. That lowers the sum of the squares of the loads, so steady demand ends in stillness: eight equal regions
on one of four places take six moves. A load that chases the region moved it at 3, 35, 97, 219, 461 and 943 s, because
its rest doubles. Both are unit tests.

A move off a blade puts the region on one more blade for a while. It is refused if any task would die of that blade, or
if the region has one copy. The first release did not record `--on`, so its regions never leave a blade by themselves.

**A wrong turn.** Replicas must agree on which regions are pinned, whichever release wrote their snapshots. At first
(5c7bcf7) each new switch sent a command to start the record. An old replica closes the link on a command that it cannot
read, and the switch may need that link for its lease. The record now starts when the last replica has been upgraded.

## Telling the ports

Carrying the new layout through the processor and the gate would have touched three programs. Instead a pipeline answers
one crossing request in 61 with the owner's number. That needs no state in the switch, so it survives a failover, and it
has the form of a reply that old ports ignore.

## What it gives

`testing/bench/bench-faults.py balance`: two tenants start on one pipeline, one of them as busy as it can be. One run, on an idle
32-core machine. A run on 12 cores beside compilers gave 366,000 and 700,000 for the last two rows.

| The second tenant | Placement | Both, operations a second | Its p50, µs | Its p99, µs |
| --- | --- | --- | --- | --- |
| 5,000 a second | Fixed | 261,000 | 483 | 1,049 |
| | Balanced | 284,000 | 76 | 220 |
| As busy as it can be | Fixed | 280,000 | 852 | 1,622 |
| | Balanced | 547,000 | 440 | 770 |

On one host a blade's threads run on their pipelines' cores, so leaving a blade gains nothing there, and we have no figure
for it. A test on real processes shows the move, with every read checked.

## What the checkers found

A scrub that met a group between two pipelines called it unread (simulator seed 13389). It now waits for the new owner.

`chaos` found ports stuck for ever. An ordinary wait carries its region's generation in the field that the hint had borrowed, so
after an `untaint` it read as a pipeline. A hint is now told apart by having no text.
