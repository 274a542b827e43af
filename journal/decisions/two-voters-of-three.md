# Two voters of three

## The problem

On three hosts, one was down and another rebooted, and nothing was served until the first came back. The restarted replica B
may have an old disk. The survivor A cannot rule out that B and the absent C committed something behind its back.

## What cannot be had

A sees B go silent for a minute and return without its state. Either B was switched off, or it was cut off from A, worked
with C, and was then rolled back. No message and no clock of A's tells these apart. So B can recover from A alone only if B
and C were forbidden to form a majority, and a ban that B could lift alone, or that expires, is no ban.

That has a price. If C was only cut off, and comes back just as B is lost, A and C cannot go on, as they once could. We take
that price after four seconds of silence. A replica whose port refuses a dial is dropped at once, since it will restart and
would need both others anyway. C has its vote back within a heartbeat of catching up, so the window is short.

| Option | Why, or why not |
| --- | --- |
| Trust a disk that looks clean | An earlier copy looks the same. It breaks promise 9. |
| A promise between A and B that expires | See above: a reboot outlasts any useful lease. |
| Switches or blades as witnesses | A second quorum system, whose members forget too |
| **Drop C from the voters by a committed change** | Chosen. Every quorum is then both A and B, so either has seen everything. |

Five replicas already ride out two losses, and their voters never change.

## The argument

B recovers from A alone if A has run since it last recovered, and the last configuration in A's log is exactly {A, B}.

1. **No majority without A is left over.** {A, B} is appended only after the joint {A, B, C} and {A, B} was committed, which
   took both. So neither votes for a log from before the change.
2. **No new one has begun.** {A, B, C} returns only after another joint configuration was committed, and A would hold that.
3. **Nobody else remembers what B forgot.** C does not campaign while any set of its last configuration leaves it out. So only
   A can be counting a vote or an acknowledgement of B's, and A's own vote and log cover those.

**Leases.** A switch still needs grants from two of all three replicas, and a successor still waits until two of all three have
applied its promotion. Neither count looks at who votes. A recovered replica grants only once it has applied the log that it
adopted, which holds every committed promotion.

If A and B restart together, neither is a witness, and they wait for C as in any cold start. A forced recovery gives every
replica its vote back, since the one that is given up may be one of the two.

## The search, and what it found

`raft/recovery/search.rs` runs the shipped recovery plan and the shipped steps between configurations against a model of Raft.
It tries every order of elections, partial replication, changes of voters, and restarts from any prefix of a log, within a
budget. It checks that no committed entry is replaced, and that every recovered log has them all.

Our first argument had only points 1 and 2, and the search broke it three times:

| Rule | The counterexample |
| --- | --- |
| None about C | The library lets a dropped replica campaign until it knows the change to be committed. C leads, A acknowledges and restarts from B, B acknowledges and restarts from A. The entry is committed and neither has it. |
| The witness must not have voted for C | The two wash out their votes in the same way. It took three restarts, so the short search passed. |
| C may not campaign unless it is in some set of voters | C alone holds the joint entry that adds it back, and is elected with it. |

Reading the library showed a fourth hole: its `change_membership` adds or drops one voter without a joint step. The test suite
takes each of these rules out in turn, and the search must then find a loss.

With the rules above it finds none:

| Campaigns | Further entries | Restarts | States |
| --- | --- | --- | --- |
| 1 | 2 | 2 | 481,798, in the test suite |
| 1 | 2 | 3 | 1,211,925 |
| 2 | 2 | 2 | 5,247,439 |
| 1 | 4 | 2 | 8,328,014 |

The model makes a call and its answer one step, and a recovery too. It has one damaged disk at a time, and no snapshots or
forced recoveries. It does not run the library, which `testing/hosts/check-controller.py` does: there a silent replica lost its vote
after 3.9 to 4.1 s, and a majority was back 0.1 to 0.4 s after each rebooted host had started.
