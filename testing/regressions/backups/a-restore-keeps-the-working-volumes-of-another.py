"""A restore must not take the working volumes of one that is under way for leftovers.

The first is paused between two volumes, when it maps none, and another backup is restored meanwhile."""

import signal

from harness import PIPED, Rack, finish, main, need, until

SHAPE = "--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1


def test():
    with Rack(*SHAPE) as rack:
        (file := rack.root / "t.toml").write_text('tenant = "a"\n' + "".join(f'[volume.v{n}]\nsize = "1MiB"\n' for n in range(200)))
        rack("apply", file)
        rack("volume", "create", "v", "--size", "1MiB", "--tenant", "b")
        for folder in "monday", "tuesday":
            rack("backup", rack.root / folder)
        working = lambda: [it for it in rack.rows("volumes") if it["tenant"] == "fatewire.backup"]
        first = rack.launch(*rack.argv("restore", rack.root / "monday", "--only", "a"), **PIPED)

        def pause_between_volumes():
            need(first.poll() is None, "a restore that is still at work")
            first.send_signal(signal.SIGSTOP)
            found = working()
            is_between = len(found) > 1 and not any(it["tasks"] for it in found)
            return is_between or first.send_signal(signal.SIGCONT)

        until("a pause between two volumes", pause_between_volumes, 60, 0.003)
        rack("restore", rack.root / "tuesday", "--only", "b")
        first.send_signal(signal.SIGCONT)
        status, said = finish(first, 60)
        return status != 0, f"the first exited with {status}: {said.splitlines()[0]}"


main(test)
