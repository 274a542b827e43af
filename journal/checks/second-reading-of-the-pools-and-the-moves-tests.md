# A second reading of the pool's and the moves' tests

I am a model, and wrote none of these changes. I read each one's history, and ran only the low bidder's.

| Test | Change | As strict as it should be? |
| --- | --- | --- |
| `services/a-move-releases-no-semaphore.py` | The bystander moves before the holder starts, and the holder is no longer the last user | It still catches both ways of losing the semaphore. It no longer shows that a semaphore in use elsewhere lets a move go on, because the product now refuses that, as the manual says. **It could be stricter:** it ignores what `move` says, so a service that was killed and took the semaphore again would pass. It has since been made to require the refusal. |
| `services/a-jvms-move-is-refused-for-a-cgroup-file.py` | Split from `a-service-moves-between-hosts.py` | A wrong answer, a cold start and any other refusal still fail. **It is weaker in two ways:** a run whose first move is refused moves no JVM, and the taken port is now tried only with the other three servers. Repeating the refused move would close the first. The JVM has since gone back into that script. |
| `tracer/small-processes-stop-at-every-close.py` | More scenes, a new `script`, and the thread starts after the paging | Yes. Every assertion is kept, and eviction is now checked under the light filter, which is the new risk. The two scenes without a vDSO prove little on a kernel that seals it. |
| `a_low_bidder_…_is_not_kept_at_its_floor` | Its bound was lowered before its first commit, so the history has only 170 MiB | It fails when it should, but **180 would do**: the run is deterministic and gives 182. See below. |

The low bidder has a floor of 120 MiB and a share of 200. It stops at 182 by design, since a lag grows only while a task stalls for a fifth of its time.

| With | Its mean, MiB |
| --- | --- |
| The code as it is | 182 |
| A lag that grows only from half of the time, like the old rule | 120, which fails |
| Neither growing bids nor need | 120, which fails |
| Only one of those two | 182, so this test does not tell them apart |

## Changed since 27a980e6

I read every change to an existing test up to 09039229. None is weaker.

| Tests | Change |
| --- | --- |
| The arbiters' simulation | The bound on what tasks can have is the pool's size if it has one. That differs only for the 20 ticks in which one earlier test doubles its pool, where the new bound is the promise. |
| The simulator's observer | Stricter: a lost region that comes back is excused from its contents only if its copy lacks a write. |
| `cluster::upgrade` | More releases, and backups. Protocol 2's services take protocol 1's branch, which expects the documented refusal. |
| `cluster::docs` | It also reads the contributors' pages. |
| `a-process-that-has-forked-waits-for-a-turn`, `an-automatic-cap-falls-into-a-short-host`, `an-idle-borrower-fills-a-shared-cgroup`, `a-hidden-process-keeps-its-shared-mutex`, `ended-jobs-bar-a-handover` | They lost their marks, with the same scenes and verdicts. The first two were races, so one pass says little. |
| `dead-mounts-pages-outlast-another-hosts-write`, `holder.c` | New variants beside the old scenes |
| `the-manuals-copy-lacks-linked-data` | It takes its command from the page that has it now. |
