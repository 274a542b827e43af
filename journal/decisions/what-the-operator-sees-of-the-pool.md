# What the operator sees of the pool

A loan changes every few milliseconds, so one reading does not say who has been squeezed. Only the chosen options were built.

| Question | Chosen | Passed over |
| --- | --- | --- |
| Who keeps the history | Each processor blade: 36 samples, five seconds apart, which is the span of `stall_share`. `pool` and a page that was just opened have it at once. | The viewer, which would show nothing of the minute before it looked. The controller, which never sees grants. |
| Whether `status` carries it | No. It has a question of its own. | About 250 bytes for each task in every `status` |
| What "saved" is | The programs' pages less all the DRAM in use, which may be negative | `remote_bytes`, which ignores the blades' two copies |
| How to count each page once | The sweep for lapsed copies counts the local pages that still have one | A walk of its own |
| What is an older binary | One that was replaced, or an earlier file of another size, as `status` finds in `/proc` on its own host | A build's id in every join, which a handover would not renew, since it keeps the epoch |

Three Python programs with 305 MiB of data that they kept reading, in a pool of 256 MiB, showed 359 MiB of pages and 680 MiB of DRAM. So busy remote memory costs DRAM, and only packed memory saves it.
Their pages were overstated by about a tenth. Probably that is because the count of copies is up to five seconds old, and loans moved meanwhile.

Not built: `fatewire.volume`. A container's exit with 0 is recorded while its init is held, before `run` would write its volumes. So a manager could see success for data that is then lost, and that order must change first.
