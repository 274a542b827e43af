#!/usr/bin/python3
# expected to fail: a tombstone takes the modes of the folders above an inner mount, but not their ACLs
"""While an outer mount is dead, a group that an ACL shuts out of one of its folders can read an inner mount there.

The folder is as `chmod 700` and `setfacl -m u:1234:rx` leave it. CONTROL=1 leaves the outer mount alive."""

import os
import signal
import struct
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from clients_common import *

OWNER, USER, GROUP, MASK, OTHER = 1, 2, 4, 16, 32
ACL = [(OWNER, 7, -1), (USER, 5, 1234), (GROUP, 0, -1), (MASK, 5, -1), (OTHER, 0, -1)]


def body(rack):
    os.umask(0o022)
    rack.up()
    for name, path in (("outer", "m"), ("inner", "m/private/in")):
        rack.fw("volume", "create", name, "--size", "32MiB")
        rack.mount(name, path, name)
    os.chown("m/private", 0, 65534)
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL)
    os.setxattr("m/private", "system.posix_acl_access", acl)
    Path("m/private/in/file").write_text("secret")

    def reads(user):
        return sh("cat", "m/private/in/file", user=user, group=user, extra_groups=[], check=False).stdout

    if reads(65534) or not reads(1234):
        raise Setup("the ACL has no effect")
    if not CONTROL:
        os.kill(rack.task("outer")["pid"], signal.SIGKILL)
    found = until(lambda: reads(65534), 5)
    return bool(found), f"a member of the group read {found!r}, and the user whom the ACL admits read {reads(1234)!r}"


main(body)
