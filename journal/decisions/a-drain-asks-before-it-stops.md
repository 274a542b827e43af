# A drain asks before it stops

Written by a model.

**The problem.** A model tester drained two hosts in turn. Both drains succeeded, and a Redis and its replica were empty under `healthy`. In other runs a drain stopped a service whose user
could not enter its folder on the other host, a hung Redis counted as healthy for 35 s, and a release that crashed after a second replaced every replica.

## Who runs `before_stop`

| Option | Verdict |
| --- | --- |
| The command line, before it asks for the stop | It may be on another host, and lacks the service's mounts and user. |
| The service's `run`, when the command line asks | Two rival drains could have both replicas step down before either got its turn, and the controller could refuse the move afterwards. Kept only for `stop`, which has no turn. |
| The service's `run`, once the controller has granted the turn | Chosen. The processor blade reports a failure, and that cancels the turn. An interrupted drain finishes by itself, as before. |

The report is repeated until the row shows it, and names how often the attempt has stayed, so a late copy cannot cancel the next turn.

A success is reported too, and the controller then looks again. A model tester pointed out that a replica or the next host may die during a long save, and the service was stopped all the same.

A shutdown cannot be refused, since a service manager would kill it. There the command gets half of the timeout: with all of it, a hung command would cost a program the SIGTERM that it had before.

## Changes without a restart

Adding `before_stop` to a warm cache must not empty it, and a broken `before_stop` would bar the restart that mends it. So the commands can change while the service runs.
They run as the service's user, and its caller may be root. The rack therefore takes new ones only from a sender whose own service would get that user.
Timeouts, `apart` and the order run nothing, so any of the tenant's credentials may change them.

## Readiness

Asking the processor blades in `status` would have needed no new command, but the metrics and the page would have kept saying `healthy`. So blades report changes to the controller, at most once a second for each service.

`ready_every` is off by default. A check wakes a dozing service, and released files may have checks that were written to pass once. For the same reason, reaching `min_uptime` does not run the check again.

`min_uptime` is waited for only when another service is about to be stopped. Waiting after each start would have added 5 s to every `apply`. Remembering only what this `apply` had restarted
would have let a second `apply` of the same bad file go on to the next replica, so the service itself reports that it is steady.

## The trial

The target's processor blade looks for the folder and the programs as the service's user, and the move then prefers that blade. Starting the new attempt before stopping the old would prove more,
but two would run at once, and a volume has one mount. A program that starts and then fails still stays down until `undrain`.

**Tests.** `crates/core/control-state/tests/control_state/turns.rs`, and the scripts in `testing/regressions/services`.
