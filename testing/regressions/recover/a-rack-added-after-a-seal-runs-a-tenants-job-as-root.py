"""A rack that is added after an accepted loss must not run the job of a tenant that has lost its user as root.

CONTROL=1 names the user again before the rack is added."""
# id: recover-7 at 27a980e6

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
