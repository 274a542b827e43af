# id: control-4 at 0ef09670
"""A confirmed `--revoke` ends every key that the tenant has been given, also after the log has gone back.

A tenant's key is replaced twice, and the controller's logs then go back to before that. The operator gives `--revoke`
again, which exits with 0. The second key, which has now been revoked twice, then tries to delete a volume.
CONTROL=1 leaves the logs alone.
"""

from harness import CONTROL, Rack, main
from old_logs import SMALL, copy_logs, put_logs_back


def test():
    with Rack(*SMALL) as rack:
        keys = [rack.path(f"{number}.key") for number in range(3)]
        for number in range(3):
            rack("volume", "create", f"data{number}", "--size", "1MiB", "--tenant", "alice")
        rack("down")
        copy_logs(rack)
        rack.up_again()
        for key in keys:
            rack("credentials", "--tenant", "alice", "--out", key)
            if key != keys[-1]:
                rack("credentials", "--tenant", "alice", "--revoke")
        rack("down")
        if not CONTROL:
            put_logs_back(rack)
        rack.up_and_accept()
        if rack.attempt("credentials", "--tenant", "alice", "--revoke").returncode:
            return False, "the revocation was refused"
        delete = lambda n: rack.attempt("volume", "delete", f"data{n}", env=rack.env | {"FATEWIRE_CREDENTIALS": keys[n]})
        working = [number + 1 for number in range(3) if not delete(number).returncode]
        return working, f"after `--revoke` exited with 0, these of the three earlier keys deleted a volume: {working}"


main(test)
