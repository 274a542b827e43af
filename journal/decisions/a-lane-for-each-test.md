# A lane for each test

CI refused five of eight merges, each time for a test that passes when it runs again. Of 25 recorded stray failures, seven were races in the product, six starvation,
four the tests' own races, three shared kernel limits, and three had no known cause because their logs were deleted. Up to four racks with real-time threads shared four cores.
That packing came from [the goal of ten minutes](a-ten-minute-ci.md), which is withdrawn.

## Options

Times are `forecast` in `testing/suite/lanes.py` on the recorded durations, for the scripts and the cluster tests on 32 cores. They leave out installing, linting and building.

| Packing | Minutes | Verdict |
| --- | --- | --- |
| Each test of real processes has four cores, and four stay free | 43 | The default, and so CI. A test of the runner holds the whole forecast under an hour. |
| Twice the cores that a test keeps busy | 25 | Kept as `--dense`, since it is harsher and quicker for a developer's own full runs |
| At least two tests in each lane | 20 | Only for `--admit`, where a test's own copies are its load |
| Retries | | Refused: seven of the 25 failures were real bugs |

The first forecast was 61 minutes, because over 300 tests had no record and counted as 30 s each. They are recorded now, which also packs them under `--dense`.

## The rest

- An open bug that stays hidden checks no promise, so it is reported and passes. `-m open` is still strict.
- The harnesses signal through a pidfd, and take a process in another test's cgroup for ended. About 220 calls of `os.kill` in the scripts themselves still use bare ids.
- A failed test keeps its output, its racks' logs and its cgroup's pressure.
- Lint and the release build come before any test.

## The old stray failures

| Test | Result |
| --- | --- |
| `a-full-host-ends-a-shrinking-program` | A fault of the pager, which gave up its spare slots on a full host. That is fixed, but a new and harsher variant failed once in about five crowded runs, before a second suspect was mended. |
| `only_the_task_that_keeps_growing_…` | 60 runs of 60 passed beside other work. The cause is still unknown. |
| `supervisors_and_confined_programs_…` | 21 runs passed beside builds before the series was stopped for time. The cause is still unknown. |
| `leases-6` | Not repeated. The cause is still unknown. |

[Full runs](../checks/full-runs.md) lists each run since.

## Tests that only wait

With 250 more scripts, the forecast passed an hour. A test that is recorded at a third of a core or less, and is not marked `timing`, now takes half a lane and still sees its four cores.
Those are mostly waits for a timeout. They have passed under `--dense`, which packs four of them there.
