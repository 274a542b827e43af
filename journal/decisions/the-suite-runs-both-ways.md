# The suite runs both ways

Before [the gate](programs-run-untraced.md) could be the default, only some of the pager's own tests had run through it. So about 970 tests on real processes were run with
`FATEWIRE_GATE=on`, on a debug build. A temporary line in the pager logged each task's way, to show that the setting reached the programs. The named tests'
tasks were traced only for `--map`, an inherited lock or a network file system, or where the test asked for that. A few with no test's name in their environment were traced too.

## What it found

| Bug | Showed in | Cause and fix |
| --- | --- | --- |
| A program outlived its mount, read stale pages, or wrote to the folder beneath. | 17 tests, none of them the pager's | The mount knew a task's process by `TracerPid`. It now asks the gate first. |
| A job stayed stopped after SIGTSTP and a quick SIGCONT. | again-1, in round 232 | The pager looked for a pending SIGCONT, which the kernel keeps only for a traced process. It now also peeks with `waitid`. |
| A lock outlasted its holder's `close`. | tenant-4, once in about 1,000 starts | Other threads were held only once an evictor's launcher had been reported, when it already had their descriptors. They are now held before it is made. |

The last cause was read from the code. Neither 720 more starts nor 180 on one or two cores showed the bug again, so no run shows that the fix ends it.
A traced `close` that has been resumed, and has yet to get a core, could meet the same window. That was never seen.

### How a mount finds an untraced opener's pager

| Option | Verdict |
| --- | --- |
| Walk its ancestors | It misses orphans. |
| An inherited mark, such as an unused resource limit | The program can see it, and reset it. |
| Ask every pager | A stopped one would hold up every `open`. |
| **A program of the gate's, whose name no release changes** | Built. It is exact, and works under strace. |

A mount that 1f194d9 started cannot ask, so it must be [mounted again](../../docs/upgrading.md) after an upgrade.

## What runs twice

By the recorded durations, a second run of all the pager's tests reserves 4,400 core-seconds, on top of 12,400. Six long scripts to which the way makes little difference run
once, which saves 1,100. Three of them have since [gone back to both ways](../checks/an-outside-check-of-the-gate-direct-access-and-backups.md#strict-again). The four long races that once lost data, pager-1, -2, -5 and -11, run twice. That should add about 100 s on 32 cores, which is an estimate.

## Real programs under faults

`testing/audit/check-tenants.py storms` ran once, through the gate, with a quarter of each job's memory local. It kills and pauses a memory blade and the active switch,
pauses the processor blade, and pauses both switches for 12 s. Every answer was the native one.

| Job | Local | Faults |
| --- | --- | --- |
| Redis with a snapshot | 251 MiB | 69 |
| Four g++ under `make` | 329 MiB | 89 |
| PostgreSQL with pgbench and `pg_amcheck`. Its shared memory has it handed to the tracer. | 84 MiB | 53 |

## Linux 6.12

`testing/guest/guest` ran twice, on a host with a load of over 100, and neither run was whole or clean. Both used the tracer, so the fall back is untested there.

- Of 15 chosen tests, 14 passed. `only_the_users_of_a_mount_die_with_it`, which is not among the guest's usual tests, got `EIO` when it mounted its volume again. The cause is not known.
- Of 67, 10 had passed when the guest's kernel panicked in `__schedule`, one byte into a jump. That suggests a race in QEMU as the kernel patches its code, and is not confirmed.
