# variants: MODE=map
"""A tenant's service that has a `--volume` starts again inside another tenant's private folder, and reads the files there.

Promise (docs/services.md): a service runs as its tenant's user, also with volumes, and a program that has given up root has no way back.
For a mount's PATH, docs/storage.md says that a link is followed only if root alone could have placed it.

The service works in a folder that its own user owns. That folder becomes a symbolic link to a folder beneath the other tenant's home,
which has mode 0700, and the service restarts. Its user cannot follow the link, but it finds itself there.

Cause (read, and borne out by the control): with a volume or `--user`, the attempt stays root (`stays_root`,
crates/host/node/src/processor/service_runner.rs:349), and crates/fatewire/src/run/files.rs:102 and 151 enter the working folder before
`fatewire unprivileged` gives up root. The kernel never checks the folders above a working folder again.

MODE=map has the link in the path of a `--map` file, which root then makes in the other tenant's folder (crates/access/files/src/fuse.rs:59).
CONTROL=1 gives the service no volume. The attempt then enters the folder as the tenant's user, and is refused. With MODE=map it makes no link."""
# id: client-4 at 27a980e6
# expected to fail: A tenant's service with `--volume` restarts inside another tenant's 0700 folder, and reads there. With `--map`, root makes a file there.
# loss: security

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
        rack(*run, "--", "sh", "-c", "id -un; cat notes; echo started; exec sleep 600", cwd=shop if MODE else shop / "app")

        def logs():
            return rack.attempt("--tenant", "shop", "logs", "web").stdout

        until("the first start", lambda: "started" in logs())
        as_shop = {"user": pwd.getpwnam("nobody").pw_uid, "group": pwd.getpwnam("nobody").pw_gid, "extra_groups": [], "cwd": shop}
        need(sh("cat", bank / "app/notes", check=False, **as_shop).returncode, "the user can read the other's file by itself")
        program = rack.task("web")["pid"]
        if not (CONTROL and MODE):
            sh("sh", "-c", f"mv app old && ln -s {bank}/app app", **as_shop)
        send(program, signal.SIGKILL)
        wait(lambda: logs().count("started") > 1 or "cannot" in logs(), 20)
        if MODE:
            found = sorted(os.listdir(bank / "app"))
            return found != ["notes"], f"the other tenant's folder has {found}"
        return "notes of bank" in logs(), f"the service's log has {logs().splitlines()[3:6]}"


own_mounts()
main(test)
