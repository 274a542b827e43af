# A session without an id

`tracer/ctrl-z-without-a-shell-stops-for-ever` failed in a full run of the suite at 7122b2b3, on another machine. It said only that the program had not finished
within 10 s. **We took it for a rare race, which was wrong.**

| Attempt to show it again, on six busy cores | Failures |
| --- | --- |
| The script itself, 14 at a time | 0 of 1,200 |
| Its scene, 40 at a time on one rack, in a debug build | 0 of 3,000 |
| The same, 30 at a time, while both switches were paused for 0.3 to 0.7 s again and again | 0 of 1,500 |
| The scene on 1f194d9 | 0 of 1,200 |

So the script was made to print what the terminal showed. It failed there again, both ways, and the terminal showed a panic of `run`.

## The cause

That machine starts the suite straight from an init that never calls `setsid`, so `getsid` gives 0. So it does in any pid namespace whose session was made outside.
rustix's `Pid` cannot hold 0: a checked build panics, and a release build has undefined behaviour. `getpgid`, `getpgrp` and `SO_PEERCRED` can give 0 as well.

Those calls now go through nix, and `clippy.toml` bans rustix's. `signals-in-a-session-without-an-id` runs the scene in a new pid namespace, where it showed the same panic before the fix.

A test that fails once in one run elsewhere, and never in thousands here, points to a difference between the machines. One line of its output was worth more than all the repeats.
