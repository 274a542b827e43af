# The guest failed twice

[Two runs](../../decisions/the-suite-runs-both-ways.md#linux-612) of `testing/guest/guest` on Linux 6.12 had ended badly: one with `EIO` from a second `volume mount`, and one with a kernel panic. Neither was a loss.

## No volume could be mounted twice

The first guess was a race, in which a dead mount left an error on a loop device that the new one then got. That was wrong. A loop of kills and mounts failed in all of its first 11 rounds, and so did a
clean `stop` and `mount` under 1f194d9. `dmesg` said that the device had no sectors.

That kernel gives a loop device the size that it has cached for the file, and the root of a FUSE mount has size zero until somebody asks. Formatting asks, so a first mount worked.
The kernel that the other tests run on does not have the fault. Nothing can be written to an empty device, so the volume was unharmed.

`loop_device::attach` now asks. The guest's usual tests mounted nothing twice, so they now include `a_mount_comes_back_and_then_its_user`. It passes there, as does the test that had failed.

## The panic was QEMU's

The trap came one byte into a jump in `__schedule`, which is where the kernel puts a breakpoint while it patches a static key. A C program that toggled `sched_schedstats` beside four sleepers
gave such a panic within 1,000 toggles, with no Fatewire in the guest. So with a thread for each core, QEMU 7.2 can run a breakpoint that is no longer there.

By its place, the key was that of perf events, which the pager opens for spin-waiting. That is an inference: the panic was seen once under Fatewire.

| Option | Verdict |
| --- | --- |
| One thread for all cores | It would hide the pager's own races. |
| A later QEMU | Debian 12 has none. |
| **The guest keeps one perf event open** | That key then never changes. Alone it was not enough: a guest then panicked in `sched_clock_tick` as it booted. |
| **It also boots on one core** | The others start just before the job. A key can still change during that, but seldom does. |

Two guests then ran 47 of the 68 `run*` tests in the 50 minutes that they had. All passed, and neither panicked.
