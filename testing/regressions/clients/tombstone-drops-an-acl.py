#!/usr/bin/python3
# id: copy-3
# variants: MODE=uncached
"""While an outer mount is dead, a group that an ACL shuts out of one of its folders can read an inner mount there.

The folder is as `chmod 700` and `setfacl -m u:1234:rx` leave it. With MODE=uncached, the outer volume is mounted
afresh, and only root enters the folder before the failure. The ACL is then unknown, so it admits nobody.
CONTROL=1 leaves the outer mount alive."""

import os
import signal
import struct
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CONTROL, SetUpFailed, sh, until, wait
from regressions.clients.area import disk_of, main_with_rack

OWNER, USER, GROUP, MASK, OTHER = 1, 2, 4, 16, 32
ACL = [(OWNER, 7, -1), (USER, 5, 1234), (GROUP, 0, -1), (MASK, 5, -1), (OTHER, 0, -1)]


def body(rack):
    os.umask(0o022)
    rack.up()
    is_uncached = os.environ.get("MODE") == "uncached"
    rack.fw("volume", "create", "outer", "--size", "32MiB")
    rack.mount("outer", "m", "outer")
    os.mkdir("m/private")
    os.chown("m/private", 0, 65534)
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL)
    os.setxattr("m/private", "system.posix_acl_access", acl)
    if is_uncached:
        rack.fw("stop", "outer")
        rack.mount("outer", "m", "outer")
    sh("mount", "--mkdir", "-t", "tmpfs", "inner", "m/private/in")
    Path("m/private/in/file").write_text("secret")

    def reads(user):
        return sh("cat", "m/private/in/file", user=user, group=user, extra_groups=[], check=False).stdout

    if not is_uncached and (reads(65534) or not reads(1234)):
        raise SetUpFailed("the ACL has no effect")
    if not CONTROL:
        disk = disk_of("m")
        os.kill(rack.task("outer")["pid"], signal.SIGKILL)
        until("the tombstone", lambda: disk_of("m") != disk, 20)
    shut_out, admitted = wait(lambda: reads(65534), 2), reads(1234)
    text = f"a member of the group read {shut_out!r}, and the user whom the ACL admits read {admitted!r}"
    return bool(shut_out) or not (admitted or is_uncached), text


main_with_rack(body)
