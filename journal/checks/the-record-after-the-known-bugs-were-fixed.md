# The record after the known bugs were fixed

A model that wrote none of the code made this check of 2ff7408e, in the profile `checked`, on 16 cores of one busy machine. Hosts were namespaces.
The ten promises were kept in every record. One promise of the manual was broken: a revoked key could still act. [Its fix](../bugs/controller/a-revoked-key-acted-through-a-cut-off-replica.md) is the only change to the system since.

| What ran | Counts |
| --- | --- |
| An earlier tester's recorder, 9 records of 110 s | 3,300,604 page reads, 2,688,450 page writes and 13,315 flushes. 418 faults and commands, and 454 declarations. It objected to a sabotaged run. |
| `audit.py --seed 7107` | All 22 scenarios in four batches, and upgrades from 0ef09670 |
| `chaos`, seeds 57001, 7107, 7108 (hosts) and 7109 (links) | 6,082,535 operations and 197 declarations |
| `audit-restores.py`, seeds 43003 to 43006 and 1 to 4 | 51 rounds, 51,320 flushed writes and 11 forced recoveries |
| `domains.py` with a corrected model, `races.py` and `restarts.py` | 7,472 steps with 581 failed tasks and 367 taints; 1,048 jobs; 211 starts of services |
| `database_chaos.py` and `ledger.py` | 50,569 commits on mounts under 34 faults and commands; 12 faults of the controller |
| `upgrade.py` by `down` and by a crash, and `replay.py` | Nothing was lost, and all 44 logs of 0ef09670 replayed the same. |
| The original scripts of 12 known bugs | 11 held. |

| Promise | Checks by the audit | By `chaos` | Verdict |
| --- | --- | --- | --- |
| 1. Acknowledged writes survive | 1,164,562 | 2,979,375 | Kept |
| 2. Flushes survive | 159,065 | 844,410 | Kept |
| 3. Reads are never stale or torn | 4,319,727 | 8,192 | Kept |
| 4. A notice in 50 ms, and no late acknowledgement | 546,912 | 7,272 | Kept in small domains. The longest notice in these two took 11.9 ms. |
| 5. The dead are fenced | 515 | 3,467 | Kept |
| 6. A minority refuses | 16 | 0 | Kept |
| 7. The domain is exact | 1,606 | 615,330 | Kept |
| 8. Programs see their own memory | 193,459 | 55,116 | Kept |
| 9. Old disks catch up | 193 | 3 | Kept |
| 10. Service resumes, and waits say why | 360,113 | 6,082,753 | Kept |

## Every failure

- **A revoked key made a region**, in 1 of 63 tries of `ledger.py`. This is a new find. To repeat it, cut off a follower's host, revoke, give a command there with the old key, and heal the cut.
  That made the region in 0 of 3 tries and then, with varied delays, in 6 of 16. Four of those six commands reported that the key was revoked. 0ef09670 gave 2 of 3 and 13 of 16, and no cut gave 0 of 19.
  The manual lets a cut-off part learn late, but here the majority that knew carried the command out. Probably only the replica that takes a command checks its key. The script is `a-revoked-key-acts-through-a-cut-off-replica`.
- **`domains.py` objected in both runs as it stood** (seeds 71 and 73). Each time, a library task that was stopped before its `close` had failed, which the specification now demands under `fails_on = "error"`. With that one rule added to the model, both seeds held. Nobody else has checked this change.
- **gate-2's original script fails.** The write's error is no longer swallowed, but the task is ended with 123 and that cause. The README lists this.

## Changed tests

- 0ed6f8d5 checks the same data, but now allows volumes to be unavailable for 15 s after `up`. That is looser in time only, and `up` promises only that the cluster serves.
- The full signal queue's test has its limits of 15 and 25 s back. It accepts a death with a named cause, so it is as strict only together with its twin, which is expected to fail when untraced.
- The late close's test has the same workload and check. Only its watchdog is longer, at 240 s for 115.
- The backup's test of room uses SIGKILL for SIGINT, and is marked as a race, so it is looser: it may pass unnoticed. Another script still covers Ctrl-C, though for a mount's room and not a rebuild's.
- The first format's test had demanded the bug mounts-2. With its new unit test it is as strict, though that takes any superblock after the sixth sync for a whole file system.

## Not covered

Containers, several racks, domains of thousands of tasks, runs over four minutes, real hosts and a release build. The audit ran without `--library` and `--links sockets`. The known issues were not tried again. A seed does not fix timing, so the passes of 43003 and 57001 do not explain their earlier failures.
