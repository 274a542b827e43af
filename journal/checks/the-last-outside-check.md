# The last outside check

A model that wrote none of the product recorded what clients got while parts and hosts failed, and read the newest code for the likeliest ways to break it.
No record had a wrong answer. Reading found six needless deaths and waits, of which four are fixed and two are open.
Two of the final runs failed: [a restore left 47 flushed writes out of reach](#the-restore-that-failed), probably because the audit had destroyed their last whole copy, and a build stalled on an overloaded host.

All runs were on one machine with Linux 7.3 and 32 cores, and hosts were network namespaces. Each used a copy of a release build, which had LTO only at aa8779d2.

## The promises

Each figure is a number of checks. The first four columns are at aa8779d2, for 80 to 90 s each. *Full* is seven scenarios and `chaos` together, beside a busy loop on each core.
One fix followed, e9e3de9f, so the last column sums 60 s each of the audit, `chaos` and `hosts-chaos.py` at b31d4972. That fix acts only from 256 tasks on, which no run here had.

| Promise | Audit | Chaos | Hosts | Full | Last | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1. Acknowledged writes survive | 493,738 | 710,274 | 276,296 | 421,672 | 1,007,587 | Kept |
| 2. Flushes survive | 58,849 | 223,282 | 107,693 | 47,878 | 173,408 | Kept in these |
| 3. Reads are never stale or torn | 1,068,582 | 2,048 | 2,048 | 319,157 | 1,228,589 | Kept |
| 4. A notice in 50 ms, and no late acknowledgement | 38,781 | 4,005 | 67 | 12,020 | 27,102 | Kept for these small domains. The longest timed notice took 22 ms. |
| 5. The dead are fenced | 231 | 888 | 439 | 672 | 1,488 | Kept |
| 6. A minority refuses | 16 | 1 | 0 | 0 | 17 | Kept |
| 7. The domain is exact | 517 | 139,288 | 80,678 | 23,461 | 116,849 | Kept |
| 8. Programs see their own memory | 68,593 | 9,140 | 3,195 | 2,640 | 90,350 | Kept |
| 9. Old disks catch up | 71 | 2 | 0 | 1 | 42 | Kept |
| 10. Service resumes, and waits say why | 527 | 1,539,250 | 611,933 | 396,819 | 1,034,510 | **Broken** twice on the full host, by one build. Otherwise kept. |

The seeds were 4300 to 4309, and 4400 to 4404. These also ran at aa8779d2:

| The manual says | Record | Verdict |
| --- | --- | --- |
| The promises hold with the tracer, and on sockets | Five scenarios, with 32,607 rounds of self-checking programs | Kept |
| Shared links and small rebuilds change no page | `check-relays.py`: 1,090,925 pages read, through 27 interrupted rebuilds | Kept |
| A restore erases no flushed write | `audit-restores.py`, seeds 43000 to 43003: 17 rounds, 13,592 flushed writes and 7 forced recoveries. At 70d4aa69, 24 rounds had passed. | **One volume failed** |
| A Redis Cluster keeps every key through `restart --all` on three hosts | `check-services.py`: 48,000 keys under overwrites, a fifth local | Kept |
| PostgreSQL keeps every commit through a drain and the loss of its host | The same: 427 numbered commits and pgbench's sums, a fifth local | Kept. It was away for 10.4 and 7.7 s, and up to 25 s in earlier runs on a busier machine. |
| PostgreSQL starts on a clone of a snapshot, or a backup, that was taken under pgbench | The same, with a part killed within a second of each command's start | Kept |
| The three tenants start from their files, and drains lose nothing | The suite's `a-drained-host-loses-no-key-or-commit`, which we read and ran | Kept |
| Redis in Podman rides out a blade's death, and an unmirrored container dies with its domain | Likewise `containers-on-three-hosts-share-their-fates` | Kept |
| Stored data opens in every later release | Racks that 4326a05, 6ad22e0, f6873d24, 1f194d9 and 70d4aa69 had used under faults, each stopped in three ways | Kept |
| The examples of 1f194d9's manual still work | All 32 tested blocks, on 14 pages. Its other blocks were not run. | Kept |

## The restore that failed

In seed 43003, a volume of three extents lacked 47 flushed writes after a restore, and no choice brought them back. The logs give this order, in seconds:

| Time | Event |
| --- | --- |
| 0 | The extent is on two blades, and the audit cuts the second off for 1 s. |
| 0.99 | The switch proposes that blade's death. The audit has noted it as a holder of the writes. |
| 1.00 | The audit starts `down`. |
| 1.05 | The blade rejoins. |
| 1.09 | The active switch has gone. |
| 1.16 | The audit replaces the first blade's disk with a backup from before the writes. |

Afterwards the rack said that the second blade had no whole copy of that extent. It stopped the volume, and served the backup only after `volume choose`.

The likely cause is that a rebuild onto the returning blade began in those 32 ms, which makes its copy partial. The audit then destroyed the only whole copy itself.
[It did that once before](an-outside-check-of-copies-eras-and-handovers.md#random-restores) with a paused blade, and guards against a pause but not a cut.
**This is not proven:** the log that would show the rebuild was restored too, and we did not replay the scene. The audit is unchanged, and the seed was not run again.
To settle it, stop the rack as soon as `status` shows such a rebuild, restore the source, and compare the refusals.

## Found

Random faults found nothing. Each of these came from asking what a new mechanism assumes, and trying that as a user.

| What | In 1f194d9 | Script in `operator/` | State |
| --- | --- | --- | --- |
| Beside a busy process that outgrows the cap, every brief helper waited 20 s for a turn. | It took 0.05 s. | `a-brief-helper-waits-for-a-process-that-never-ends` | Fixed in dea622ca |
| A resting program was ended if it woke while its cgroup had no process id left. | It went on. | `a-program-that-wakes-without-process-ids-is-ended` | Fixed in fa0c0c76, with a wait of up to 30 s |
| That wait prints no reason and forwards no signal. Holds and leases do stop the program during it. | No such wait | `a-wait-for-a-thread-is-silent` | Open. The thread that waits is the tracer, which may handle nothing until a server runs, since it could touch a remote page. |
| `--local auto` lowered a sleeping program's cap until the quota of remote memory ended it. | It was ended too. | `an-automatic-cap-falls-into-the-quota` | Fixed in 7d2e689b |
| If that program then grows fast, it is still ended in 4 of 20 runs. | | `a-growing-program-under-an-automatic-cap-meets-the-quota` | Open |
| After a revocation, `events --follow` waited for ever in silence, and `logs --follow` never exited. | No revocations | `a-revoked-follower-waits-in-silence` | Fixed in 8ddef2b1 |

These guesses were tried once each at 70d4aa69, and the rack was right:

| Mechanism | Tried |
| --- | --- |
| A mount opens ports as requests overlap | 48 threads at once on a fresh mount: with 128 descriptors, without a switch for 33 s, without a majority, in a handover, and behind a paused processor blade |
| Dozing | A killed or stopped pager, a timer, `debug`, SIGSTOP, a renamed folder, no majority, and a wake after the declaration |
| Revocation | With a running service and mount: snapshots, a backup, a restart on another blade, and `down` and `up` |

The audit gained `chores`, `builds` and `squeezed`, and `testing/hosts` gained `check-services.py` and `check-relays.py`. None of those was run against a deliberately broken build.

## The switch that was slow to exit

[The last check](an-outside-check-of-packing-dozing-and-rebuilds.md#two-failures-without-a-proven-cause) left two failures unexplained. We killed one or both switches 461 times under floods, at a load of 60 to 90 on 16 cores,
and printed their stacks if they were still there after 0.4 s. The median exit took 12 ms, and the longest 0.54 s. In each stack that we read, a pinned lane was the last thread.
It was runnable, in the middle of freeing the process's memory or files, and the listening socket closes only after those.

- **The port in use is explained.** With 60 busy loops on that core the exit took 0.72 s, and `up` on a wiped folder then failed in the same words. A part waits for the process that its lock file names,
  but the harness had wiped that file while the process was still exiting, which no real loss of a host can do. It now waits for the exits, and the same scene passed twice.
- **The wait of 52 s was not reproduced.** It is 70 times the slowest exit that we could bring about, so a reused pid remains the likely cause.

## Every failed run

| Run | Failure | Cause |
| --- | --- | --- |
| `audit.py --seed 4101` at 70d4aa69 | Five notices of one declaration took 62 ms. | The audit counts from the leader's proposal. The logs show 61 ms until its ruling, at a load of 85, and 0.4 ms from there to the last notice. The promise counts from the ruling. We left the stricter clock. |
| `--seed 4106` at 70d4aa69, with six racks and eight busy loops on four cores, at a load of 150 on 16 | Programs in `dozers` and `builds` finished no round for 60 to 80 s. | Starvation, which is a [known limit](../../docs/promises.md#not-proven). They went on, with right answers, as the loops ended. With two loops a core and nothing else, a paging program took 5 to 8 times as long as alone. |
| `--upgrade-from` the first release | It has no `--links`. | The audit's. A wrapper then dropped that option. |
| `audit-restores.py`, seed 43003, at aa8779d2 | 47 writes were missing. | [Above](#the-restore-that-failed) |
| The full host, at aa8779d2 | One round of `builds` took 109 s, and the one before it 10 s. Its answers were right. | Probably starvation, at a load of 145 on 32 cores. Jobs also stop taking turns after 20 s, and then thrash. Not proven. |

One run of `check-relays.py` on a trial build passed, but its only round took over 20 s, where 5 to 10 s is usual. The machine was overloaded, and the logs were not kept.

## The changed tests

Each change was read against the old test.

| Change | Verdict |
| --- | --- |
| One harness for the regression scripts | As strict. We compared each script's tokens, and the old and new libraries side by side. The timeouts, steps and verdicts are the same. A hung command now gives 124 and not `"timeout"`, which no script compared. |
| The seven tests that a35ec2e1 made strict again | Stricter than their loosened forms |
| A container's four fault signals; `no_byte_can_change`, twice; the probe of shared links; `check-crowd.py` | Stricter |
| The test of a full quota has 10,000 faults, and not 40,000 | **Weaker in length,** and changed after it timed out. The old length passed three times of three, in 18 to 23 s. |
| A packed rebuild's blade may be short afterwards | Rightly looser: that blade has little room by design. It still may not say that the copy did not fit. |
| A held process has 126 pages, and not one | The old case asserted the helper's wait above. |
| The limit of four rebuilds uses regions of 64 MiB | As strict. Small ones have their own test. |
| The relay's test has a second trunk; an idle lane's test calls a method | As strict |
| The prefaulter's test | Deleted with its feature |
| record-6 waits with `sigwait`; two set-ups retry `MADV_COLLAPSE` | As strict. The same signals are sent, and the collapse must still succeed. |
| Three programs open a socket first | As strict. It keeps the tracer as busy as it was. |
| A host's power cut waits for its exits | Ours, so another model read it. As strict |

## Not exercised

- Real machines, a real loss of power, older kernels, and more than 40 tasks at once.
- A network that is full enough for a switch to suspect congestion for long.
- The gate's and the tracer's changes were read only in part.
