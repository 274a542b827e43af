# An outside check of packing, dozing and rebuilds

A model that wrote none of this code read the changes from 2f406823 to 8269def4, and recorded what clients got under faults. No record had a lost write or a wrong answer.
Reading found a hole in containers' confinement and a silent wait, and both are fixed. Two runs failed for causes that are [not proven](#two-failures-without-a-proven-cause).

All runs were on one machine with Linux 7.3, at a load of 20 to 350 on 32 cores.

## The promises

These are the checks of the last whole audit, at b3b7d0e4 with `--seed 37 --seconds 75 --upgrade-from` 1f194d9, and of `chaos --seed 362 --seconds 90` beside it.
One constant changed afterwards, so `domains`, `dozers` and `storm` ran again at 8269def4, and passed.

| Promise | Audit | Chaos | Verdict |
| --- | --- | --- | --- |
| 1. Acknowledged writes survive | 492,720 | 601,953 | Kept |
| 2. Flushes survive | 62,451 | 137,052 | Kept |
| 3. Reads are never stale or torn | 937,739 | 2,048 | Kept |
| 4. A notice in 50 ms, and no late acknowledgement | 65,078 | 2,445 | Kept for these small domains, where the longest took 14 ms. [10,000 tasks miss it](../measurements/figures-from-a-dozen-commits.md#a-full-rack). |
| 5. The dead are fenced | 254 | 995 | Kept |
| 6. A minority refuses | 16 | 0 | Kept |
| 7. The domain is exact | 524 | 166,034 | Kept |
| 8. Programs see their own memory | 89,152 | 6,996 | Kept |
| 9. Old disks catch up | 63 | 3 | Kept |
| 10. Service resumes, and waits say why | 621 | 1,141,756 | Kept here. Both failures below bear on it. |

## The new code

A *hasty* scratch build packed pages and let copies lapse every 5 ms, gave memory back after 20 ms, and rested after 2 ms. That makes their races far more frequent.

| The manual says | How it was checked | Verdict |
| --- | --- | --- |
| Packing changes no page, and a rebuild resumes after a takeover | The new scenario `packed`, on rings, on sockets and hasty. Over 60 kills of the switch met a rebuild. | Kept |
| A page whose copies were given back is written again | `tenants`, `sharers`, `storm`, and Redis, PostgreSQL, Go and clang under `check-tenants.py storms`, all hasty | Kept |
| The new read-ahead, eviction and turns change only speed | The same, and all but clang at b3b7d0e4 | Kept |
| A dozing program obeys leases and notices, and wakes to its own memory | The new scenario `dozers` | Kept, after a fix |
| `fsync` on a mount is a flush | The new scenario `mounts`, with 48 threads | Kept |
| `compress_links` changes no page | The clients of `packed` on four emulated hosts, through 84 faults of hosts and links, and `hosts-chaos.py` | Kept |
| A slow blade's copies move, and nothing is lost | Only as the delays in that run brought it about | Kept |
| A restore erases no flushed write | `audit-restores.py`, 24 rounds | Kept |
| `--revoke` and `capacity` | Read. Their three tests fail if old credentials still count, and if the room is halved. | Not tried under faults |

clang was still compiling at our own limit of 150 s, at a load of 350. With a limit of 800 s it gave the right result in 329 s, through 99 faults.

Each new scenario fails on a broken build: `packed` if a resumed copy skips the changed pages, `mounts` if a flush does nothing, and `dozers` without 93538186.

## Found

| What | State |
| --- | --- |
| Suspending our seccomp filter in runc also suspended that of `exec`'s caller. In a container with the host's root, `sh init` passed for runc's child, and ran unfiltered and unpaged. | Fixed in 1a624790, with `containers/no-filter-is-ever-suspended`. A container's start went from 1.7 to 2.3 times runc's. |
| A program that woke from a doze behind a paused processor blade waited without saying why. | Fixed in 93538186 |
| A dozing task never gave its remote copies back. This was only read. | Fixed in d414b821 |
| The five cases in which an `mremap` in pieces fails had no test. | Open, with `gate/some-moves-in-pieces-fail` |

This check missed three bugs that others found meanwhile: a changed built-in `rebuild_rate` broke the replay of released logs (0dc63410), the guard could stop a starting command for good (69781339),
and a saturated switch is replaced over and over under 10,000 programs.

## Two failures without a proven cause

1. **`floods` got `EIO`**, which is right after 30 s without a switch. But the two switches that it had killed came back only after 52 s, and not 4. The driver waited for their exits by pid, and the machine's pids
   passed one of theirs just then. So it probably waited for a stranger, and it now uses a pidfd.
2. **A replaced host did not come up**, because its switch's port was in use about a second after all of that host's processes had been killed. `without_power` wipes the folder, with its locks, and does not wait for exits.
   In 21 further replacements of the active switch's host, every port was free within 50 ms.

A killed switch that is now and then slow to exit would explain both. To find out, print its threads' stacks whenever an exit takes half a second. [The next check](the-last-outside-check.md#the-switch-that-was-slow-to-exit) did.

## The changed tests

We read the changes to existing tests in that range. None is looser without cause.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's checks of groups | They skip lost regions, whose rows are now kept, and accept a doubt about a missing group. | Those rows had been deleted before. |
| `placement.rs` | It expects 67 links, and not 64. | Still exact. The three are the cost of more mirrors. |
| `full_host.rs` | Pages no longer compress, and differ by place. | Stricter |
| `turns.c` | It repeats `pthread_create` after `EAGAIN`. | The kernel gives that natively during an exec. |
| The frames' test of small pages | Deleted | Its feature has gone. |

## Not exercised

- Real machines, `audit-hosts.py`, a real loss of power, older kernels, and more than a few dozen tasks at once.
- Packing on a host that is short of memory, which only its author's tests cover.
- Small processes with threads, and moves in pieces, had no scene of their own under faults.
- The code that learns read-ahead, and the detector of slow blades, were not read.
