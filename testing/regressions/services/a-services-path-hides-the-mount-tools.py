# id: upgrade-8 at 0ef09670
# variants: MODE=new
"""A service's own PATH must not decide whether its volume is formatted and grown.

The service has PATH=/usr/local/bin:/usr/bin:/bin. Its file makes the volume four times as large and changes the command,
so the volume is mounted again. With MODE=new the volume is new. CONTROL=1 adds /usr/sbin and /sbin."""

from harness import CONTROL, MODE, main, need, until
from tenant_files import FileRack, service


def test():
    with FileRack() as rack:
        path = "/usr/local/bin:/usr/bin:/bin" + ":/usr/sbin:/sbin" * bool(CONTROL)

        def apply(mib):
            more = f"volumes = {{ data = 'data' }}\nenvironment = {{ PATH = '{path}' }}"
            script = f"df -m --output=size data | tail -1 > new; mv new size{mib}; exec sleep 1000"
            rack.write(f"[volume.data]\nsize = '{mib}MiB'\n", service("a", script, more=more))
            return rack.show("apply", rack.file)

        if MODE == "new":
            done = apply(64)
            return done.returncode, f"with e2fsprogs installed, apply gave {done.returncode} {done.stderr.strip()!r}"
        rack("--tenant", "web", "volume", "create", "data", "--size", "64MiB")
        rack("--tenant", "web", "run", "--local", "16MiB", "--volume", f"data:{rack.path('data')}", "--", "true")
        need(apply(64).returncode == 0, "the first apply")
        done = apply(256)
        until("the service's report", (rack.root / "size256").exists)
        size, log = int((rack.root / "size256").read_text()), rack("--tenant", "web", "logs", "a")
        return size < 128, f"the file system has {size} of 256 MiB; apply gave {done.returncode}, and the log has {log!r}"


main(test)
