# A review by reading

The switch, the blades, the uplink, the rack's state machine, the processor, and the controller's Raft glue, recovery and
web server were read by someone who had written none of them. The questions were whether an acknowledged write can be
lost, whether a tenant can see or harm another, and whether a tenant's input can stop a part. The pager, the disk store,
the NBD server and the links' handshake were not read.

Nothing turned up in sequencing, opening, rebuilds, leases or holds, which the simulator drives. Every finding lay where
it does not go: in what a hostile or merely heavy tenant can send. All were found by reading, none on a running cluster.

## Fixed

| Finding | Fix |
| --- | --- |
| A task with no private region could fill all 1,024 cells of its gate and then ask to grow. The new region took a cell past the end, and the processor panicked, with every tenant's tasks on it. | That growth is refused like any other mapping. |
| The events "detached task NAME starts again" and "was given up" had no owner, so every tenant could read them. | A note carries its tenant apart from its region. |
| A ticket vouches for a task, and the port's index was the caller's word. Only the library kept it below 64. Each index takes up to 256 serials in the ledger of the switch and of every replica. | The pipeline turns such a port away. |
| A recovering replica copies a log and a snapshot in one frame of at most 64 MiB, but the log was bounded in entries. A tenant's own commands were held to 4 KiB for that reason; those that come through a processor blade may have 128 KiB. | The log is also compacted after every 16 MiB. |
| A snapshot holds each detached task's environment twice, so one tenant's 512 could reach 64 MiB alone. | 8 MiB for a rack, and half of that for a tenant. |
| The 32,768 remembered outcomes had no bound in bytes, and one may list every extent of a region or quote a long name. | They hold at most 12 MiB. |

Each has a test. Those of the first three and the last fail with the fix taken out; the others show the size reached, or
the refusal, directly.

For the log, a smaller limit at the processor would not do: 5,000 honest detached tasks with 13 KiB of environment each
reach the same size. Copying the log in pieces would remove the limit, but changes the recovery protocol.

## Left

- **A burst can outrun compaction.** It is checked every half second. A replica that recovers meanwhile tries again, but
  if every replica stops during such a burst, one that is behind cannot copy the best log.
- **A ledger travels in one frame too.** Some hundreds of tasks that each use every slot of 64 ports, with huge serials, on
  one extent would pass 64 MiB. That group could not open, and its attempts would close links that others share.
- **Tenants have no quota until the operator sets one**, and none on mappings or extents. One can fill a table for all.
- **A request for a page past a region's end waits**, since the region may have grown. Only a task's credits and links
  bound how many, and the pipeline tries them all again at each renewal of its lease.
- **A `run` task that never confirms a hold** makes the switch wait out its processor's lease, which freezes that
  processor's other programs until the declaration.
- **The processor opens a client's pidfd from the pid that the socket reports.** If the client exits and the pid is
  reused before the accept, signals go to the wrong process. `SO_PEERPIDFD` closes that gap, and needs Linux 6.5.
- **A ticket outlives a controller that loses every log.** Task ids then start again under the same secret.
- **`status` shows a tenant each part's totals** of tasks and bytes, which count other tenants' too. It shows no names.

Two likenesses stay on purpose. The NBD clients in `chaos` and in the tests are written from the protocol's text, so that
they share no mistake with the server. The library's error repeats the port's, because it is the public one.
