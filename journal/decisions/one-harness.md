# One harness, and a place for each tool

**Problem.** `scripts/` held over 40 commands. The names of 510 regression scripts began with an id that said who had found the bug. Thirteen modules defined a rack nine times over: `until` had four signatures, and either raised or returned on a timeout, and `start` meant three things. Scripts took them with star imports, so the linter could not see an undefined name.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| How far to unify | Keep each old interface, over shared functions | No script changes, but a newcomer still has nine interfaces to learn. |
| | One class, with one set of time limits | It would change what races the scripts can hit. Their polls ran every 2 to 100 ms, and commands had 60 to 120 s. |
| | One vocabulary, with a subclass and a `Patience` for each area | Chosen. A program rewrote the calls from their syntax trees, and about 40 scripts needed edits of their own. |
| How scripts find it | A `sys.path` line in each, or a link in each folder | The first is 600 more lines, and the second gives every file several paths. The tools, which people start directly, do have that line. |
| | `PYTHONPATH`, set by the runner | Chosen. A script that is run by itself needs one more variable. |
| Near-copies | Variants of one script | Their endings differ, so each would be a branch. |
| | A shared set-up | Chosen for the two largest families, with seven storage scripts. Fifteen pairs that share 12 to 30 lines remain. |

## Checks

- The same 929 cases were collected after the renaming and after the rewrite, with the same marks and environments.
- A second model compared every script with its old text, and the old modules with the new.
- Every script ended as expected on 70d4aa69.
- A sample of 70 from all areas ran against 1f194d9, before and after. Each ended in the same way: 41 showed a bug, 21 held, and 8 could not be set up. None in `fate`, `shmem` or `outside` showed a bug there. Three scripts each of `shmem` and `outside` did report a wrapper that falsified the status of `run`. No script of `fate` was seen to detect a bug.
- With `CONTROL=1`, all of the sample held, before and after.

The rewrite made two mistakes that reading had missed. `mypy --check-untyped-defs` found a string added to a path, and a run found two scripts that had relied on their old module to set `FATEWIRE_DIR`.

## What differs

- A wait's last try is at its deadline. It used to be up to one step earlier in two areas, and one step later in the others.
- Every scratch folder has mode 0755, and whatever is mounted beneath it is unmounted at the end.
- Paused parts are continued before the last `down` in the operator's and the history scripts too.

**Left.** The audits and benchmarks keep their own `driver.Rack`, which remembers the faults that it has made.
