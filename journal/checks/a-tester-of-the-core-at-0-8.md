# A tester of the core, at 0.8

A model tester read the code of the switch, the blades and the controller, and ran 5c087c89 on four cores.

## Finds

Each has a script in `testing/regressions` with a control, and an account in `journal/bugs`. The causes were read, and not proven by a fix.
In all of them a busy blade passes for a silent one, and all need a slow disk or a slow link.

| Script | Trigger | Kind |
| --- | --- | --- |
| `memory/deep-reads-lose-a-region-whose-copy-is-on-disk.py` | One crash, deep reads, a disk of 100 reads a second | Lost data |
| `memory/a-rebuild-from-a-slow-disk-loses-its-regions.py` | One crash, no client, the same disk | Lost data |
| `links/a-rebuild-over-a-slow-link-loses-its-regions.py` | One crash, 32 pipelines, 2 Mbit/s | Lost data |
| `links/a-drain-over-a-slow-link-loses-an-unmirrored-region.py` | A drain, 32 pipelines, 8 Mbit/s | Lost data |
| `storage/a-cold-start-with-many-volumes-kills-both-storage-blades.py` | `down` and `up`, 1,200 extents a pipeline, syncs of 15 ms | Hang |
| `storage/deep-reads-kill-a-blade-on-a-spinning-disk.py` | Deep reads of a slow disk, in 3 runs of 4 | Needless death |

## What held

An earlier tester's recorder checked every sector that NBD clients read, on three or four hosts made of namespaces. It was tightened, so
that a write of one page that is refused for lack of space must never appear. It objected to planted dropped writes.
Eight runs of three to five minutes made 11.7 million reads and 8.7 million writes, with no violation.

| Runs | Faults and steps |
| --- | --- |
| 2 | Kills, pauses, cuts, resets and takeovers of blades, switches, controllers and hosts |
| 3 | Restarts, `down` and `up`, moves, drains, snapshots and scrubs, beside faults that included a rotten disk and a narrow link |
| 2 | Short blades and full disks beside moves, snapshots and takeovers, with 135,000 refused writes |
| 1 | Faults and planned steps, with a different monotonic clock on each host |

In one of them a paged program was ended on a host that was short of memory, as the manual says. A ninth run reported a stale snapshot.
The harness had saved its baseline twice, and the same seed passed once that was fixed.

A whole rack's disk was cut off 94 times, by shutting ext4 down without flushing its log, during snapshots, clones, resizes, moves, drains
and deletions. Of about 88,000 pages checked, none that was flushed was lost. That checker too objected to a planted fault.

With `fabric --bandwidth 1MB/s` and 4 to 32 pipelines, rebuilds, drains and takeovers killed nothing more.

## Leads

- A `restart` of the only DRAM blade, or a `scrub`, with the other copy on a slow disk, should meet the cause of the first two finds.
- A takeover's catch-up patch is one frame of up to 4 MiB. Over a slow link it may get a sound blade declared dead.
- A rebuild over a slow link causes needless takeovers, and leaves regions `unavailable` for long.
- A trim of a whole cold and scattered extent is one commit under the store's lock, which may pass for silence.
- By reading, a storage blade that is shutting down confirms `Import` and `Build` for a closed replica. A scrub may count a repair that was not made.
- By reading, `region reset` during a move, with the copy on disk missing, may put both copies in DRAM (`plan_again`).
- Not tried: block status under faults, rotten controller logs, overlapping writes to one sector, and notices and domains in a large rack.
  Packets were not reordered or duplicated, since the machine has no netem.
