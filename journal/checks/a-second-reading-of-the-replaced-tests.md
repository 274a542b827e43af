# A second reading of the replaced tests

A model that wrote none of the changes read what the fixes since fef31ab5 did to existing tests, and to scripts that were added meanwhile. It ran none of them.
Two tests came out weaker. No change hides an open bug, and every new test can fail.

| Test | What changed | Verdict |
|---|---|---|
| `services/what-cannot-move-runs-on` | The listener without `SO_REUSEADDR`, whose port closed connections hold, is said to move now. An epoll case has its place. | **Weaker.** No test was found that moves such a listener. |
| The pool's `the_total_and_the_floors_hold_under_any_faults_…` | It draws from 16 events in place of 12, still 150 times. Floors are checked after every step. | Stricter checks, but **weaker** in load: each old fault is a quarter rarer. 200 draws would restore that. |
| `fleet/a-slow-rack-makes-a-move-copy-all-in-the-pause` | It lost its mark and its variant `MODE=load`. | As strict. That variant is still an open bug, marked in `a-full-link-lengthens-a-moves-pause`. |
| `clients/dead-mounts-pages-…`, `dead-mounts-folder-…` | The other host may be refused, if the refusal names the holder and ends with it. | As strict: old data still fails. |
| `storage/a-cold-start-with-many-volumes-…` | A preloaded library adds the 15 ms in place of `strace`. | As strict, while the blade syncs through libc. Nothing checks that the delay applies. |
| `services/a-move-goes-on-in-no-other-folder` | The folders are swapped once, and not at every restore. | As strict. |
| `operator/database-survives-its-host`, `upgrade-empties-a-replicated-cache` | The set-up waits for the same remote share. | As strict. |
| `use/a-drain-strands-…`, `use/apply-stops-…-no-blades` | `MODE=warm` and `MODE=disk` have gone. Both equalled the plain run. There are new variants, and `--dry-run` must agree. | Stricter. |
| `record/a-blink-of-the-carrier-…` | Two diagnostic modes, which hid the bug, have gone. | As strict. |
| `size/many-groups-…`, `size/restarting-many-services-…` | Both run alone. In the first, a refused task counts as the bug. The second is marked as a race. | Same workloads, and both are still marked as open. |
| `recover/a-forced-recovery-forgets-…` | It also demands the right sum beside the journal. | Stricter. |
| `pool/jobs-that-need-each-other-crawl-in-turns` | It has a new `MODE=streams`. | As strict, but that mode is no variant, so the suite never runs it. Its fix is unproven. |
| About twenty scripts in `client`, `containers`, `disk`, `links`, `ops`, `paged`, `pool`, `recover` and `size` | They have new variants, and the title scene also forks. | As strict, or stricter. |
| `files::a_call_on_a_mapped_file_does_its_job_or_fails` | `chmod 600` and `chmod 666` swapped places with the file's mode. | As strict. |
| `upgrade::backups_of_…` | It also restores protocol 6. | Stricter. |
| Unit tests of the queue, of locks and pipes, and various rigs | They follow new fields and types. | As strict. |
| The simulator's disk, and two knockouts | The disk keeps an image that has the poison's checksum, as the real one now does. The knockouts follow the code. | As strict. |
| `storage::a_task_whose_unflushed_writes_every_copy_lost_is_failed`, `lose_power_everywhere` | The blades are paused before their drives lose power. | As strict, and nearer to a real cut. The test of the whole rack still cuts under running blades. |
| `containers/an-unknown-word-starts-nothing` | `--newer` replaces `--cgroup-manager`, which is now known. | As strict: the line has the same shape. |

Both weaker tests have since been made as strict as before, and the two modes of `disk` below are now variants.

Some unmarked scripts describe a failing mode that was never a variant: `MODE=restart` of `disk/a-small-write-…`, `MODE=two` of `disk/scrub-succeeds-…`,
and `MODE=apart` of `pool/the-default-pool-lends-…`.
