"""The log forgets a `volume resize`, and the operator accepts the loss and gives the lost command again, as `proceed` advises.
A file that was synced must then read as written, or give an error. CONTROL=1 keeps the logs."""

from harness import CONTROL, MIB, Rack, main
from regressions.controller.old_logs import SMALL, copy_logs, put_logs_back


def test():
    with Rack(*SMALL) as rack:
        run = lambda script, how: how("run", "--local", "64MiB", "--volume", "v:mnt", "--", "sh", "-c", script, cwd=rack.root)
        rack("volume", "create", "v", "--size", "32MiB")
        run("touch mnt/file", rack)
        rack("down")
        copy_logs(rack)
        rack.up_again()
        rack("volume", "resize", "v", "--size", "96MiB")
        run(f"yes | head -c {48 * MIB} > mnt/file && sync mnt/file", rack)
        rack("down")
        if not CONTROL:
            put_logs_back(rack)
        rack.up_and_accept()
        rack.attempt("volume", "resize", "v", "--size", "96MiB")
        read = run("tr -dc '\\0' < mnt/file > zeros && wc -c < zeros", rack.attempt)
        return not read.returncode and int(read.stdout), f"bytes that read as zeros: {read.stdout}{read.stderr}".strip()


main(test)
