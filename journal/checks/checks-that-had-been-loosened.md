# Checks that had been loosened

A model that read the history listed 25 checks that were loosened, could not fail, or gave way to a caveat. Another model, which wrote none of them, went through the list.

## Restored

| Check | What it requires |
| --- | --- |
| `scattered.c` | 1,500 rounds again |
| Notices in the suite's runs of `chaos` | 3 s for each, in place of 120 s, and delivery within 50 ms for most of those that met no outage. A bound of 50 ms on each would fail whenever the machine's disk or cores stall. |
| The excuse for a late notice | Only the time that an outage lasts. The longest stretch outside outages is held to the limit. A new case in `checkers.rs` has a notice long after its outage. |
| Faults on a follower in `chaos` | They excuse no notice, unless a second replica has a fault in the same round |
| Unheard regions in `chaos` | Only those whose copies were changing, or all had a fault at the takeover |
| A write that timed out | It may not replace one that began later and is safe, which is how record-3 showed |
| A request that was given up | It counts as a touch only until its task's next write of that page is acknowledged |
| CPython's suites | 4 MiB local again, and at least as much remote. All three passed. `test_threading` took 554 s on a busy machine, and an earlier try ran out of a limit of 500 s. |
| False deaths in the audit | They break promise 7, in `storm` and in `domains` |
| The cap in `scenes.c` | It is excused only if the call really blocked eviction for a second |
| `local_bytes` under a cap of 4 MiB or less | It includes the overhead again. `run::status_shows_where_a_tasks_memory_is` asserts that. |
| Each cluster test's last `down` | It forgives only a task whose process the test has killed |
| A bystander on the page | It is not held at the first look |
| A partition that spreads host by host | Three scenes `spreading*` in `check-takeovers.py`, beside the instant ones |
| A dead task's write in the simulator | Both variants: paused copies, and cut links with a takeover. With a takeover the later write may be answered early, so that variant does not require it to wait. |
| `by_every_route` and guard pages | Plain `madvise` must succeed, and guard pages must work from Linux 6.13 |

## Bugs, with entries of their own

Direct reads on NFS (K7), overload (K20), needless deaths on volumes (K21), reset links (K23), late notices (K35), two late acknowledgements (K36) and unexplained stalls (K31, K38).

## Judged sound

- **Tests that need something of the machine.** Core dumps need a plain `core_pattern`, and NFS needs a kernel with it. A test must not change either for the host. The core tests say that they were skipped.
- **`bench fate` retries refusals** only while it sets up and clears away, for a bounded time. What it measures and checks lies between.

## Still weak

- The audit excuses a volume's tasks that die for a write in flight, and only counts those that end in doubt.
- `testing/guest/guest` has 2 cores by default, and was not rerun with 4.
