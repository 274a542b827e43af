"""A rack that is added after an accepted loss runs a tenant's detached job as root, though the first rack refuses it for lack of a user.

Tenant ann has the user `nobody`. A forced recovery seals the rack, which takes that user away until the operator names it again. `up --racks 2`
then adds a rack. There the operator's `run --detach --tenant ann` starts as root.

Promises: docs/restoring.md ("No service of a tenant that had a user ... starts until `tenant user` has named its user again"), and
docs/cluster.md (an added rack has the others' users before any part joins).

Cause (read): the seal moves the tenant from `users` to `unsure_users` (control-state/src/roll_call.rs:148), and `Policy` (policy.rs:122) brings only the users
to a new rack. It could copy the marks too.

CONTROL=1 names the user again before the rack is added.
"""
# id: recover-7 at 27a980e6
# expected to fail: A tenant's job runs as root.
# loss: security

from forgetting import SMALL, lose_the_others, take_one_away
from harness import CONTROL, Rack, main, need, until


def test():
    with Rack(*SMALL) as rack:
        rack("tenant", "user", "ann", "nobody")
        away = take_one_away(rack)
        rack("volume", "create", "forgotten", "--size", "1MiB")
        need(lose_the_others(rack, away), "the rack was not sealed")
        if CONTROL:
            rack("tenant", "user", "ann", "nobody")
        if rack.attempt("up", "--detach", "--racks", 2).returncode:
            return False, "no rack can be added meanwhile"
        users = {}
        for number in 0, 1:
            words = "--detach", "--tenant", "ann", "--rack", number, "--name", f"job{number}", "--local", "64MiB"
            is_refused = rack.attempt("run", *words, "--", "sh", "-c", "id -un; sleep 30", cwd="/").returncode
            users[number] = "refused" if is_refused else until("its output", lambda number=number: rack("logs", f"job{number}", "--tenant", "ann"))
        return "root" in users.values(), f"the job's user in each rack is {users}"


main(test)
