# Full runs

Each run of the linters and the whole suite since 5d746d2a, with each failure's cause. A stray failure is one that no change explains.

## 2cc8ba74, dense, 30 minutes

2,658 passed, 9 failed and 70 were skipped or failed as expected. The commit was unfinished: eight owners' work met there for the first time.

| Failed | Cause |
| --- | --- |
| `an-earlier-log-wins-after-going-back`, `a-restarting-blade-keeps-a-cold-start-waiting`, `volume-waits-for-an-unrelated-patient-blade`, `a_new_log_neither_shows_nor_erases_…` | They still expected the guesses that the roll call and the seal replace, such as a choice of logs by the clock. |
| `a_folder_of_protocol_1_opens_whole_…`, `volumes_of_protocol_3_that_were_degraded_…` | They met two new refusals, and now follow their upgrade steps. |
| `a_tenants_flood_of_queries_…` | A tenant's query now needs a majority, which its set-up lacked. |
| `a-revoked-key-acts-through-a-new-leader` | The set-up of a new test that had not been admitted |
| `every_link_and_source_path_exists` | The README linked three scripts that had moved. |

The run missed the worst fault of that commit: a stored field had been dropped, so a snapshot of 5d746d2a would not have opened. Its author found that by reading. The suite now has a folder of that release.

## 5f7f9f49, dense, 25 minutes

2,700 passed, 2 failed and 72 were skipped or failed as expected. Both failures were stray.

| Failed | Cause | Change |
| --- | --- | --- |
| `the_arguments_that_protocol_5_…` | It ran beside another test of the same stored folder, and `up` rightly refused the second copy. | The two are one test, with the same checks. |
| `database-survives-its-host` | It lost nothing, but answered after 8.9 s of its 5. All its threads waited 5.0 s for the disk, and PostgreSQL took 3.9 s to sync its files. Beside only each other, four runs took 2.4 to 2.9 s, and four of 5d746d2a took 2.2 to 2.8. | It runs alone, with the same limit, since a lane does not divide the disk. |

The quick tests that checked those changes had two more stray failures, in 1,818.

| Failed | Cause | Change |
| --- | --- | --- |
| `volumes_of_protocol_3_…` | It followed the advice of `status` to delete a copy, and the controller had no such copy just then. | It accepts that one refusal, and still needs every volume healthy and whole. |
| `an-exec-inherits-an-evictors-launcher`, through the gate | The program hung for 300 s. We suspected the launcher's new check of its filter and the gate's table of notices, but the bug is older than both: [a look used up an exec's former id](../bugs/pager/a-look-used-up-an-execs-former-id.md). | None at first. It was fixed after the next run. |

## 3c01fb46, default lanes, 44 minutes

This was CI's run. Only `an-exec-inherits-an-evictors-launcher` failed, through the gate and in the same way.

## c9eb3544, dense, 29 minutes

2,830 passed, 1 failed and 53 were skipped or failed as expected. It was the first run with the pool, the probes of links, safe drains and copies on disk. No failure was stray.

| Failed | Cause | Change |
| --- | --- | --- |
| `a_new_log_neither_shows_nor_erases_…` | It put an old log back after a wiped one had been used, and expected the rack to serve at once. That was the hole which stamps that name their rack have closed. | It expects the seal, accepts the loss, and then checks the same data. |

## 2e59122c, dense, 27 minutes

2,847 passed, none failed and 55 were skipped or failed as expected.

Thirteen scripts on links then had their repeats beside load. One run failed:

| Failed | Cause | Change |
| --- | --- | --- |
| `a-cut-shorter-than-silence-kills-a-hosts-blades`, once in 30 | **Unproven.** A storage blade was declared silent after a cut of 0.72 s, which leaves 0.28 s to spare. All the test's threads waited 0.5 s for cores in its 7.5 s. | It is not admitted, so its bug is open again, with the same limits and workload. |

## 2c31b1d4, dense, 31 minutes

2,928 passed, 3 failed and 57 were skipped or failed as expected.

| Failed | Cause | Change |
| --- | --- | --- |
| `a_bubblewrap_sandbox_is_held_to_its_cap_…`, in both ways | A change to small processes started an evictor sooner, so it took the sandbox's second process id. | The product is fixed. |
| `a_phone_shows_what_paging_costs_…` | It measured the page's first `svg`, which is now a chart and not the graph. | It names the graph, with the same bound. |

## 990d3553, dense, 31 minutes

The lint refused two casts, which are gone. 2,948 passed, 3 failed and 57 were skipped or failed as expected.

| Failed | Cause | Change |
| --- | --- | --- |
| `an-automatic-cap-falls-into-a-short-host` | Its mark had been removed after five clean runs, but the bug is only rarer. | The mark is back, with the same limits and workload. |
| `a-move-releases-no-semaphore`, which is new | Its holder used a semaphore after the bystander had started, and any such use refuses a move. | The holder starts after the bystander's move. It then passed 12 times. |
| `database-survives-its-host` | It lost nothing, but answered after 7.7 s of its 5. Though it ran alone, all its threads waited 5.1 s for the disk, and PostgreSQL took 3.7 s to sync its files. That disk was the loop device. | [A clean `fsync` no longer crosses the rack](../bugs/mounts/a-clean-fsync-crossed-the-rack.md). |

The 47 new or unmarked tests and variants then ran five times each beside one another, in place of their 30. One run failed:

| Failed | Cause | Change |
| --- | --- | --- |
| `a-service-moves-between-hosts`, with a JVM | The JVM had its cgroup's limit open as the pause began, so the move was refused, and it ran on. | The bug is open. That variant has a script of its own, which excuses only this refusal, and lacks the step with a taken port. |

## d180b132 with the release's number, dense, 30 minutes

The lint passed. 2,987 passed, 3 failed and 58 were skipped or failed as expected. By mistake, a benchmark ran beside it for two minutes.

| Failed | Cause | Change |
| --- | --- | --- |
| `only_the_task_that_keeps_growing_is_refused_…` | It took a refused write of 256 pages to be refused whole. But each page is judged by itself, and a task's share rises a little when the blade frees a buffer. Page by page, 22 of 214 loaded runs had 1 to 77 accepted. | It writes the same MiB page by page. Some must be refused, each of those must be absent, and each other one present. A second model found it sound, and weaker only in that one refused page now suffices. |
| `a-threaded-process-pages-the-tables-that-it-loads`, traced | 0.6.0 has it too. After a fork, the evictor could not move a page out of a large folio, and waited until its task was ended. | [The evictor splits the folio](a-second-reading-of-the-pools-last-changes.md). It then passed 30 times in each way. |
| `a-service-moves-between-hosts`, with a JVM | The move was refused, since a process "cannot be paged". **By reading only**, that was a thread which was just starting. | The move waits such a thread out. 56 runs passed, but 30 had passed before too. |

## Tests that joined without their repeats

The cores did not suffice to give every changed test its 30 runs. Most new scripts had them. These had from one to ten:

- About 65 scripts and five cluster tests in which the operator now accepts a loss or gives up a part
- Most of the mounts' new and changed scripts, and the pager's on `pagemap`, tables, mutexes and a shrinking program
- The upgrade tests, and five tests whose tenants now have users

## Tests that are weaker

Models who had not changed them read the changed tests. None hides a wrong answer, but these check less than before:

- Scripts that asked for "tainted or the right data" now pass by the seal's taint, so only simulator scenarios test the rules behind the seal. Few assert that there was a loss to accept.
- `a_blade_that_outstays_the_grace_…` has lost its check of the exact domain, and `locks::after_a_cold_start` two cases that old logs still replay.
- The upgrade from protocol 1 expects its services to be refused, and nothing shows one starting after the upgrade step.
- The tests of relocated tables demand a named end where a discarded page used to read as its file.

## The first fixes for 0.8.0

`--dense` ran at 3c6eb67d, beside eight developers' builds and tests, and was stopped after 3,148 of 3,262 runs. By mistake a second copy ran beside it for 14 minutes, since a background process ignores SIGINT, and the load passed 400.

| Failed | Cause | Change |
| --- | --- | --- |
| The runner's forecast | 224 new scripts had no record, and the suite had passed an hour. | They are recorded, and [tests that only wait share a lane](../decisions/a-lane-for-each-test.md#tests-that-only-wait). |
| `an-unknown-word-starts-nothing` | Its unknown option had become known. | It uses another. |
| `a_task_whose_unflushed_writes_every_copy_lost_is_failed` | The blades noticed their dead drives, and exited before the test killed them. | They are paused first. |
| `a-task-that-passes-its-limit-ends-alone`, two variants | A new limit on swap hid the kernel's kill under cgroup v1. | That limit has gone. |
| `a-fork-counts-locked-memory-twice` | By reading, [an unreadable child counted twice](../bugs/pool/a-limit-counted-the-pagers-own-pages.md). | It no longer does. |
| `the-default-pool-lends-an-unused-floor-for-good` | The cache was ended while its host recovered. | 3c27f314, which that commit lacked, lets it wait. |
| `a-reused-thread-id-gets-enosys`, `a-reused-id-writes-its-data-twice`, `asking-for-the-heaps-end…`, `attach-race`, `the-kernels-kill-of-a-worker…`, `a-held-dead-mount-keeps-out-every-writer` | Each ran out of time, with all its threads waiting for a core for 30 to 65% of it. The first two did so natively. | None |
| `a-backup-from-after-a-recovery-beats-the-current-copy`, `MODE=host` | Its rack was not healthy after the forced recovery. The cause is unknown. A starved replica may have lacked the last command, which seals the rack. | None |

This machine refuses BPF security hooks, so [that fix for a dead mount's open folders](../decisions/a-dead-mounts-holders.md) is untested and reverted.

The new scripts then ran once more, on the last code and a quieter machine.

| Failed | Cause | Change |
| --- | --- | --- |
| `the-kernels-kill-of-a-worker-takes-its-parent`, both ways | If its race does not strike, 80 kills take over 50 s, as they did before these fixes. The untraced run hung outright. One of about 90 further tasks did too: a worker waited in a fault at 15 MiB with no evictor, and the pager was idle. Its cause, and whether 0.7.0 has it, are unknown. | It is an open bug's script, and a task that does not end now counts as that bug, not as a broken set-up. |
| `a-resize-puts-a-volume-out-of-reach` | With 8,193 extents the replicas lost their leader on four shared cores. | It runs alone. The controller's weakness at size is a known issue. |
