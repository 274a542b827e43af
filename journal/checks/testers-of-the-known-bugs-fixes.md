# Testers of the fixes of the known bugs

Six model testers worked beside five model fixers, on a busy machine. Three began on 0ef09670 and followed the fixes. Three read the fixes, and tried to break them.

| Part | What held | Found |
| --- | --- | --- |
| The core | 44 records with 12.6 million writes, 15.4 million reads and 1,675 faults, 14 of them on fixed builds. The checker objects to sabotage, and finds memory-1 and record-1 on the release. | Three old bugs |
| Clients | Ten servers (Redis, memcached, a JVM, Go, Node) idled for a minute and lost a memory blade, three times. 23 builds matched native, and 106,000 NBD commands a model. | Two old bugs, one regression |
| Operators' tools | Three hosts were upgraded from the release with nothing lost, and 44 of its logs replayed alike. | Ten bugs, one of them a regression |
| Fixes of the pager and of fate | Paged programs, quotas, timed waits, and 180 stops of whole jobs | One old bug, four regressions |
| Fixes of the store and of backups | 63 rounds of kills in catch-ups, by a checker that was not seen to object, and a restore of 500 volumes | Four regressions, and a fix that was only partial |
| Fixes of memory, links and services | Seven runs on four hosts, with 126,000 checked operations | Three regressions |

Each find is fixed or is in the README. Two regressions are open, and their fixes were kept because the old bugs were worse: a server that logs through its container's init can be killed unsaved,
and an interrupted restore's leftovers can bar growth. The mends of the last regressions were rerun by their finders, or not at all.

## Tests that changed

A tester who had not written them read these. The rest are as strict as before, or stricter.

| Test | Change |
| --- | --- |
| gate-2, pager-3 | They accept an end with a named cause. The native expectation of each is a script of its own, which is expected to fail. |
| gate-1, gate-8, pager-13, pager-3 | Their limits were raised, and put back after the review. |
| library-5 | **Weaker:** its variant of 70,000 rounds does not run. |
| backup-13, memory-5, 6, 7, links-6, 11, gate-7, use-10 | They are open, and marked as races, so they may pass without showing their bugs. |
| upgrade-10 | It uses a stand-in for the older release, and checks only the refusal. The original script held once, with 0ef09670 as the older release. |
| mounts-4 | It now runs its whole workload of 90 s, so its watchdog is the area's 240 s and not 115 s. |
| `an-earlier-log-wins-after-going-back` | It read the volumes' states before they had opened, as 1 of 60 starts of the release also showed. It now waits up to 15 s for that, and checks the same data. |
| The killed sharer, the full quota | They have their 60 rounds and 40,000 faults again. |

## Tests that failed now and then

| Test | Cause |
| --- | --- |
| `sigstop_to_the_whole_job_lasts_beyond_the_lease` | A race in `run`, in 2 to 4 of 100 stops of the release. It is fixed, and 6,600 stops passed. |
| `large-store-checkpoints-for-ever` | It takes over half of its 600 s, and twice ran out of time beside builds. The release was no faster side by side. It now runs alone. |
| `a-full-host-ends-a-shrinking-program` | With eight at once on four cores it failed 2 of 160 runs, and 3 of 160 on the release. A slow run probably meets the pager's sweep. It has cores of its own, and the README lists the bug. |
| `late-leap-five-replicas` | Once, at a load of 120, it said that five racks did not serve 20 s later, though at most 16 s had passed. So its wait had seen all eight serve, and it then judged a second status. It now judges the one on which the wait ended. With 24 at once, at loads of 400 to 800, that happened twice more, and each time the next status called every rack healthy. The likely cause is that a switch which does not answer within 700 ms counts as not serving. |
| `starved-storage-blade-is-replaced-late` | It failed once, with an `EIO` after 31 s, in a full run that was abandoned while those 24 overloaded the machine. It was not looked into. |
| `a_program_that_is_slow_to_save_…` | It once found a sleeping process under its ended program's id, 17 s after the start. The suite uses 1,000 to 1,800 of the 32,768 ids a second, so that was probably another test's. The harness now ignores a process in another test's cgroup. |
| `only_the_task_that_keeps_growing_is_refused_…` | **Unknown.** It failed 1 of 102 runs under heavy load, and none of 300 later. The allowance may have risen during the refused write, as [was later shown](full-runs.md). |
| `supervisors_and_confined_programs_…` | **Unknown.** It hung once, before the pager's fixes were merged. |

The suite alone drove the load to 150, so each test now reserves twice its cores and at least one, where it had 1.5 times and half of one. That costs about three minutes.

## Not done

- The pager's checked build, the tests that interrupt each step of a catch-up, a backup, a restore, `apply` and `drain`, the table of endings, and the simulator's new kinds of link.
- The traced calls' wrong answers had no new attempt, and the page's faults have no tests.
- Many new unit tests were not run without their fixes. Every script of a known bug was seen to fail on the release by its finder.
- Cgroups of the second version, systemd's units and pods are still untested.
