# An outside check of the gate, direct access and backups

A model tester that wrote none of the code read the changes since 7122b2b3, and tried them as a user. It found six bugs.
The recorded runs used the `checked` build, on 4 to 12 cores of a busy machine. The gate's scenes also ran on their author's debug builds.

## What was found

| Bug | Found by | Script | Now |
| --- | --- | --- | --- |
| After the log went back and then forward again, a `healthy` region read as zeros. In that script 1f194d9 says `lost`. | `audit-restores.py`, seeds 82100 and 82101 | `a-region-reads-as-zeros-after-a-second-restore` | [Fixed](../bugs/controller/three-finds-of-the-outside-check.md) in 017738c2 |
| A backup of a new cluster, or of another rack, erased the folder's only backup. | Reading | `a-backup-of-a-new-cluster-erases-the-old-ones` | Fixed in 8a947eca |
| A volume that grew during a backup could not be restored, though the backup had succeeded. | Reading | `a-volume-that-grows-during-a-backup-cannot-be-restored` | Fixed in 8a947eca |
| `mmap` or `mremap` failed with `ENOSYS` while its process was handed to the tracer. | 19 scenes of threads in a growing process | `a-handover-beside-new-threads-fails-no-call` | Fixed in 9dee8eea. It failed 8 of 20 runs before, and none of 40 after. |
| `run` hung after a process had exited as it became paged. | The same | `a-process-ends-as-it-becomes-paged` | Gone with 167238a3. It failed 1 of 4 runs before, and none of 20 after. |
| An exec beside a growing thread leaves the new program local, or `run` hanging. | The same | `an-exec-beside-a-growing-thread-goes-wrong` | [Fixed](../bugs/pager/an-exec-beside-borrowed-threads.md). It showed in 3 of 20 runs. The hang was seen only before 167238a3. |

The region's fix also held in five variants: with running switches, after a reset, after a deletion with and without running switches, and with a third restore.
It rests on a blade's memory of its last 16,384 freed copies. By reading, a region could still pass for new if a blade frees more than that between the two restores. That was not tried.

## The promises, and what checked them

| Promised | Build | Checked by | Result |
| --- | --- | --- | --- |
| Promises 1 to 10, with the gate as the default | 98181ad5 | `chaos`, seeds 82001 and 82002: 4,967,526 operations and 294 declarations | Kept. The longest notice took 9.6 ms. |
| The same with direct access and the gate's fast paths | ec3cad7a | Seed 82003: 1,823,080 operations and 98 declarations | Kept; 19.8 ms |
| The same on a full host | ec3cad7a | Seed 82006, beside a busy loop on each of its four cores: 2,138,676 operations and 93 declarations | Kept; 8.2 ms |
| The same across hosts | ec3cad7a | `hosts-chaos.py`, seed 82004: 1,206,893 operations and 101 declarations | Kept. It did not test 6 and 9. |
| The same from outside, with upgrades from 1f194d9 | ec3cad7a | All of `audit.py`, seed 82005 | Kept |
| No restore erases a flushed write or gives an old answer | 98181ad5 | `audit-restores.py`, seeds 82100 to 82102: 34 rounds and 35,526 flushed writes | Kept for volumes. **Broken** for a region. |
| Real programs give their native answers through faults | ec3cad7a | `check-tenants.py storms`, ten jobs, three at once on four busy cores | Go, Python and `sort` were right, and SQLite ended too soon to count. Six gave no verdict within a limit of 100 s. |
| A snapshot has a mount's cache and outlives deletions; a file system grows; `apply` changes only its own tenant's services; `restore` sets volumes aside | ec3cad7a | One sequence of 15 commands | Kept |

Reading found no loss in the windows of direct access, the NH digest, reads of victims, relocated tables, demand reads, relays, cuts, the growth of file systems, `apply` or the commands of `fatewire-runc`.

## After the last fixes

These ran at ab38199e, on four cores that the test suite also used. Every promise that a run exercised was kept. In `chaos` and the storms, a switch had the blades' memory mapped.

| Run | Record |
| --- | --- |
| `audit-restores.py`, seeds 82100 to 82102 again | 33 rounds and 33,200 flushed writes |
| The same, seeds 82110 to 82113 | 19 rounds and 17,110 flushed writes |
| `chaos`, seed 82007 | 1,760,657 operations and 63 declarations. The longest notice took 11.6 ms. |
| `hosts-chaos.py`, seed 82008 | 1,180,148 operations and 42 declarations. Promises 6 and 9 were untested. |
| `check-tenants.py storms`, at a third of the earlier scale | Redis, with and without `BGSAVE`, was right through 55 faults. |

## Changed tests

Each change was read against the old test. These were less strict, and have [been mended](#strict-again):

| Change | Why it is weaker |
| --- | --- |
| guest-6 is marked as a race | It may now pass without showing its bug. It also runs only traced, so nothing tests that limit through the gate. |
| A program counts as frozen if any one thread is in the gate | One thread stands for all. `a-freeze-stops-every-thread-and-cuts-no-call` is meant for the rest. |
| Untraced, the tests of robust mutexes wait for a younger page to go | The mutex is no longer remote in the default way. The traced runs are as before. |
| A held pager's task goes on, where it had to end | A new design, with many more calls checked. The bound on the wait went from 20 s to 60 s, and only the exec is seen to leave its entry. |
| pager-13, shmem-14 and shmem-20 run one way | They no longer run with the tracer from their start. |
| `audit-restores.py` may pass `--mix` | An owed write now counts if only a mixture has it. The new check of whole sides is stricter. |
| The simulated snapshots send one write at a time | The old test was wrong, but concurrent writes at a cut are now not judged there. Its late pipeline has fewer stalls and six times the seeds. |

These are as strict, or stricter:

- trace-12 and tracer-k7 run only traced (d8f329c7), as they always did. Neither checks that the default falls back to the tracer.
- Five scripts are expected to fail only when traced, and the five deleted scripts of `gate/` wrapped tests that now run both ways.
- The sandbox sets `ulimit -S -c 0`. Without that, a run that is meant for the gate could be traced.
- The tests of the memory store's index and of idle cores moved with their code. The simulator's observer skips snapshots, which no task maps.
- The old fork, the relocated tables, the vanishing page, the pager's id, the larger `MAP_POPULATE`, the porter's set-up, `doctor`, the quota's JSON, the meter's reason,
  the stripes, the full host, resume-8, the two dropped variants, shmem-1, shmem-12, shmem-16 and five refitted knock-outs.

### Strict again

Another model, which wrote none of the seven, mended them. None of the stricter checks found a bug, but repeating them found [another](../bugs/pager/a-brief-freeze-cut-a-peek.md).
Without sparing, trace-6 and tracer-8 fail untraced. Without the hold, so does the late pipeline among concurrent writes.

| Test | Now | Where the old form was wrong |
| --- | --- | --- |
| guest-6 | Brief children page until the pager has used twice the limit, so the bug must show. It runs both ways, with no race mark. | It stopped by the program's own time, so its result depended on the ratio of two speeds. |
| `is_frozen` | Traced, as before. Untraced, every thread waits in the gate or sleeps through the look. | The gate makes no ptrace stop. |
| Robust mutexes | An untraced thread hides its list until the mutex itself is remote. It then exits at once, or is killed after more evictions, which must have fetched the page. | A listed mutex is spared by design, so waiting for it to leave would never end. |
| A held pager | The bound is 20 s again, for the exec and for every thread that is seen at an entry. | It required the task's needless end. |
| pager-13, shmem-14, shmem-20 | Both ways, for about 500 more core-seconds | |
| `audit-restores.py` | Four rounds of plain choices come first, as before. They must find every write of a volume of one extent, and every write that a blade had beside writes in all other extents. Only the rest may take `--mix`. | It had no volume of several extents, in which a restore can destroy a part of a side. |
| Simulated snapshots | Two more scenarios keep 4 and 2 writes in flight. A snapshot must have every write that was acknowledged before one of its own was sent. The 100 seeds with 5% stalls run again too. | It required the order of sending among concurrent writes, which nothing promises. |

The audit then passed seeds 91000 to 91003: 71 rounds and 51,495 flushed writes, with 5 searches that needed a mixture.
Requiring a stop of every *traced* thread failed: one whose call faults on a remote page repeats that fault in the kernel until the rack is back, and runs no code of the program.

## Not covered

- Containers, relocated tables and shared links had no run aimed at them. Snapshots and backups ran under no faults.
- Real machines, power cuts that drop unsynced writes, and the 50 ms bound at scale.
- A host that is short of memory, and the tracer as the way to follow programs.
