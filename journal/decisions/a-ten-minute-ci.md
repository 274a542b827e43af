# A ten-minute CI

**Problem.** `.ci/run` took 26 minutes on 32 cores. It ran clippy, rustdoc, a debug build, the Rust tests, a release build and the scripts one after another, and both large suites ran eight tests at a time. Nothing recorded durations.

## Where the time went

A first run recorded each test's time, and the processor time of all its processes from a cgroup. The machine was also compiling, at a load of 60 to 110.

| Cores kept busy | Tests | Seconds |
| --- | --- | --- |
| Under 0.5 | 386 | 3,920 |
| 0.5 to 1 | 837 | 1,860 |
| 1 to 2 | 434 | 2,070 |
| 2 or more | 45 | 1,140 |

So the tests take 9,000 s in all, and use 8,450 s of processor time, which is 264 s of 32 cores. With four cores for each test, they would take 1,120 s.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| nextest, with the scripts behind a test program | It has weights and priorities, but hands out no cores. Priorities would have to be generated from the durations, expected failures are unknown to it, and users would have to build it. |
| pytest-xdist with 24 or more workers | A worker takes its next test before it runs the current one, so a long test can wait behind another. It has no weights, so the workers would have to negotiate cores through lock files. |
| One core for each test that mostly waits | Threads would never run at once, so races would stop showing. That loosens the checks without a trace. |
| pytest for collection, selection and reports, with our own loop | Chosen. Each test is a process anyway, so the loop and the queue are about 80 lines. |

## What was chosen

- **Lanes.** Every test sees four cores, as the scripts did before. It reserves 1.5 times its recorded load. A factor of 2, with at least one core, would take 517 s by the records, and this about 390 s.
- **One build.** The profile `checked` builds the workspace and its tests in about 80 s. The scripts gain assertions and overflow checks, and the cluster tests gain optimisation. The release build is a test in the queue, and runs the demo.
- **Isolation.** Each test has mount, network and IPC namespaces, so no test meets another's stuck mount or takes its port. Loop devices, the disk and `/proc` are still shared. A PID namespace would change what the tests see of their processes.
- **Leftovers** are killed through the cgroup. The old runner read every process's environment after each script, which misses a process that has cleared its own.
- **The storms** stay one test, whose seeds are split among threads, because its last check sums the coverage of all 2,000.
- **`storage-6`** is unchanged. Its bug needs 1.7 million index leaves, and its 270 s end long before the queue does if it starts first.
- **Rust is pinned only for the linters.** A `rust-toolchain.toml` would make every build fetch that toolchain.

The estimates in this list come from the records. The changes were not timed one by one.

## Results

Both runs began with no `target` and with the packages installed. Other builds and tests kept the machine full throughout, so the time on idle cores is still to be measured.

| Commit | Build | Whole run | Failures |
| --- | --- | --- | --- |
| 9cbbe2c1 | 82 s | 9 min 54 s | Three tests that other changes had outdated, and `rerun-5` (below) |
| 6dd5e05c | 105 s | 10 min 22 s | A knock-out that no longer fitted, and the set-up of `upkeep-2` |

The release build ended last of the queue in both, after about 8 minutes on its four cores. If it also does so on an idle machine, start it beside the first build.

On two cores, a sample of 50 cluster tests and scripts ended as expected. The whole suite has not run there.

## Why it takes 13 minutes

At aa8779d2 the run took 792 s, of which the build took 82 s and the queue 709 s. Replaying the queue with that run's times gives 695 s. The queue is bound by its volume, since the longest test takes 345 s and the release build 310 s.

| By that run's records | Seconds of 32 cores |
| --- | --- |
| Processor time | 411 |
| Reserved | 637 |
| Of that, for runs with the tracer | 148 |
| For tests marked `timing`, some of which are traced | 103 |
| For tests marked `alone` | 52 |

Fresh records gain nothing: the replay then takes 713 s. Ten minutes need about 190 s less, so either tests share cores more tightly, or the pager's tests stop running in both ways. The first risks the starvation that caused most flakes, and the second drops checks, so neither was tried.

## Expected failures

All 41 ran seven times. One passed once (`nest-4`, since fixed), and the others always failed. Eight are marked as races all the same, because their causes are races.

## What the runs found

**`down` returned before a crash was recorded.** One cluster test had failed once in its teardown: it kills a program and takes four hosts down in turn, and a later host was refused for a task on the first. A processor blade's shutdown waited for clean ends to be committed, but counted a crashed task as gone. With 200 ms of delay from the switches to the controller, the task was still `running` after `down`. The shutdown now waits for the notice too, within the same 5 s. Having `down` poll `status` would also have worked, but the crash's own cause would still have left with the blade.

**A brief child's exit fails a `splice`.** `rerun-5` failed once on shared cores. With six copies on four cores, it failed 19 of 730 runs, and 7 of 691 on 1f194d9. The guess is that the child exits while its parent is in a stop, so that the kernel wakes [another thread for the ignored signal](../bugs/pager/another-thread-took-the-ignored-signal.md). Children that exit at once showed it in 2 of 10 runs with cores to spare, which fits, but it was not traced. It is open, and has its own script. `rerun-5` and its three siblings have their own four cores again.
