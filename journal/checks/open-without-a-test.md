# Open bugs and suspicions that have no test

[The known issues](../../docs/known-issues.md) list the open bugs that have a script. These have none. Model testers and the models that made the fixes found them, most by reading.
Each fix's own entry has the smaller gaps that it leaves, and the files named `leads-*.md` have the latest testers' suspicions.

## Known

| Id | What happens | State |
| --- | --- | --- |
| K7 | A direct read on NFS can be lost, if a ring sends the descriptor | trace-12 shows the route through an outsider. Three others are closed. All were tested against a mock list of mounts, and a real test needs `testing/guest/guest`. |
| K18 | `every_scene_plays_as_it_would_natively` once failed now and then | Not reproduced in 127 shuffled scenes. It may have been pager-1. |
| K20, K31, K38 | Programs stood still for minutes on an overloaded host, and for seconds behind a silent blade | Not tried. Loads on four overloaded cores did not show it. |
| K28 | A processor blade dies when it loses its core for its whole `silence` | The half about a healing partition is fixed, and tested in the simulator only. The rest cannot be told from a pause. |
| keep-6 | A volume that an earlier release deleted while its blade was away keeps its room | Its script needs that release. The changelog has a step. |

## Suspected loss or wrong answer

- A resumed call takes the same file, opened again under the same number, for the first.
- A mount by other software can hide a `--map` file, which fails its task.
- Two copies of a cluster's folder miss each other if they start at the same instant, or under different users or on different machines.
- `Barrier::standing` trusts `epoll_wait` with no timeout from several threads, which older kernels may not honour.
- `git gc` on a mount, under `run --local 16MiB`, got SIGSEGV in 3 of 299 runs at 481655a. It may have been tenant-8, and had no crash in 312 runs after that fix.
- In one control run of copy-4 the copies were equal and the data came back, where the others refused the read. Nobody knows why.

## Suspected hang or needless failure

- A checkpoint at 16 TiB writes about 290 MB under the store's lock, which may stall a slow disk past the detector. Reflinked copies count as allocated.
- A lane that gets stuck after its link closed may never be declared dead if it holds a last copy.
- One cut between a blade and the active switch costs two deaths before the blade stays away.
- An ordinary user's task still ends when an outer mount fails, if its `--map` file lies on a live mount inside it.
- A service that an earlier release stored follows the `default` class until it is detached again.
- `run` cannot start if `timer_create` fails.
- Twice, in a load with forced recoveries, a controller replica was reported as stopped. Nobody knows why.
- `starved-blades-make-the-switches-take-turns` saw two takeovers in each of two runs without cores of its own, at load averages of 150 and 345. Its rack has no real-time priority, so we suspect late renewals.
  Thirty runs to find the cause had no takeover, four of them on two cores beside 24 busy loops.
- `down` once said that nothing runs, for a live rack that an interrupted test had left. Nobody looked into it.
- At a load average over 200, `blocking_calls_do_not_show_a_failover`, its twin for a paused processor and `signal-arrives-twice-among-busy-workers` each failed once, apparently after stalls of 30 to 50 s.
- At a load average of 150 on 32 cores, five cluster tests that page heavily have passed their 120 s. Those that were examined do bounded work, and take 2 to 39 s under less load.
- `the_example_of_three_services_loses_exactly_its_domains` passed its 120 s once, in a debug build beside other builds and tests. Its last digest takes 11 s in release builds.

## Checks that are weaker than they might be

[Older ones](checks-that-had-been-loosened.md) and [the latest changes](second-reading-of-changed-tests.md) have their own entries.

- `a_new_volume_never_shows_one_that_the_controller_has_forgotten` seldom reaches its refusal, since ids seldom repeat. A unit test does.
- `check_damaged` accepts a store that refuses to open, and the room for sparse copies in the disk's `files.rs` rose from 8 to 14 MiB.
- `folders::a_move_that_the_controller_has_forgotten_…` does not assert `holds_data` for volumes.
- A new wait for dead blades was cut from 5 s to 2 s after it failed a scenario, which was left as it was.
- The test of a sharer that is killed while threads read once took 130 s, for no known reason. A rare stall is not ruled out.
- Several new unit tests of the disk and of mounts were not run without their fixes.
- By reading, `chaos` may raise a false alarm, since it takes a replica's role from the start of a round, and never counts a slow blade as unheard.
- No feature flag guards the rules in `control-state/src/journals.rs`. A log that an unreleased build wrote before 2e59122c can therefore replay differently. The logs of releases have none of those commands.
