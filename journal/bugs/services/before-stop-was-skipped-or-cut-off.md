# `down` skipped `before_stop`, and a blade's restart failed `stop`

Id K55 at 27a980e6. A model tester found both in an earlier release.

One thread runs a service's `ready` and `before_stop` commands, so a slow check could use up the half of `stop_timeout` that `down` gives the other.
A request now ends the check, by closing the standard input of its parent. That costs a wake every 20 ms while a check runs.

`stop` lost its link when the blade was handed over during `before_stop`, and gave up. It now dials again for 10 s.

The test is `services/a-slow-ready-check-leaves-before-stop-its-time`.
