"""A tenant's service that has a `--volume` must not reach another tenant's private folder through a link of its own.

The service's working folder becomes such a link, and the service restarts. MODE=map has the link in the path of a `--map` file.
With MODE=own the link leads to a folder of the user's own, where the service must start and have its mapped file.
CONTROL=1 gives the service no volume, or with a MODE makes no link."""
# id: client-4 at 27a980e6
# variants: MODE=map MODE=own

import os
import pwd
import signal

from harness import CONTROL, MODE, Rack, main, need, own_mounts, send, sh, until, wait


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        shop, bank = rack.root / "shop", rack.root / "bank"
        for home, user in (shop, "nobody"), (bank, "daemon"):
            (home / "app").mkdir(parents=True)
            (home / "app/notes").write_text(f"the notes of {home.name}\n")
            sh("chown", "-R", user, home), home.chmod(0o700)
            rack("tenant", "user", home.name, user)
        rack.spec("[class.service]\nrestart = true\n")
        rack("--tenant", "shop", "volume", "create", "data", "--size", "32MiB")
        rack("--tenant", "shop", "region", "create", "board", "--size", "1MiB")

        options = [] if CONTROL and not MODE else ["--volume", f"data:{rack.root}/data"]
        options += ["--map", f"board:{shop}/app/board"] if MODE else []
        run = "--tenant", "shop", "run", "--local", "32MiB", "--detach", "--fate", "service", "--name", "web", *options
        rack(*run, "--", "sh", "-c", "id -un; cat notes; echo started; exec sleep 600", cwd=shop if MODE == "map" else shop / "app")

        def logs():
            return rack.attempt("--tenant", "shop", "logs", "web").stdout

        until("the first start", lambda: "started" in logs())
        as_shop = {"user": pwd.getpwnam("nobody").pw_uid, "group": pwd.getpwnam("nobody").pw_gid, "extra_groups": [], "cwd": shop}
        need(sh("cat", bank / "app/notes", check=False, **as_shop).returncode, "the user can read the other's file by itself")
        program = rack.task("web")["pid"]
        if not (CONTROL and MODE):
            sh("sh", "-c", f"mv app old && ln -s {'old' if MODE == 'own' else bank / 'app'} app", **as_shop)
        send(program, signal.SIGKILL)
        wait(lambda: logs().count("started") > 1 or "cannot" in logs(), 20)
        if MODE == "own":
            return logs().count("notes of shop") != 2, f"the service's log has {logs().splitlines()}"
        if MODE:
            found = sorted(os.listdir(bank / "app"))
            return found != ["notes"], f"the other tenant's folder has {found}"
        return "notes of bank" in logs(), f"the service's log has {logs().splitlines()[3:6]}"


own_mounts()
main(test)
