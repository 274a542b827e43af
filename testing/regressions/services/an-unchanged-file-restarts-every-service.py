# id: upgrade-1 at 0ef09670
# variants: MODE=revoked MODE=user
"""`apply` of a file that has not changed must leave its services alone, whichever valid credentials it is run with.

The operator applies the file, and then the tenant does, with its own key. With MODE=revoked the tenant does both, and
is given a new key in between. With MODE=user the service has a volume and the tenant is not root, so a restart would be
refused. CONTROL=1 uses the same credentials both times."""

import os
import shutil

from harness import CONTROL, FATEWIRE, MODE, main, need
from tenant_files import FileRack, service


def test():
    with FileRack() as rack:

        def new_key(name):
            rack("credentials", "--tenant", "web", "--out", rack.root / name)
            os.chown(rack.root / name, 65534, 65534)
            return dict(rack.env, FATEWIRE_CREDENTIALS=rack.path(name))

        volume = "volumes = { data = 'data' }" if MODE == "user" else ""
        rack.write("[volume.data]\nsize = '64MiB'\n", service("a", more=volume), service("b"))
        env = new_key("first.key") if MODE == "revoked" else rack.env
        need(rack.show("apply", rack.file, env=env).returncode == 0, "the first apply")
        before = rack.ids()
        if not CONTROL:
            if MODE == "revoked":
                rack("credentials", "--tenant", "web", "--revoke")
            env = new_key("second.key")
            if MODE == "user":
                rack.binary = shutil.copy(FATEWIRE, rack.root)
                rack.prefix = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
        status = rack.show("apply", rack.file, env=env).returncode
        rack.binary, rack.prefix = FATEWIRE, []
        after = rack.ids()
        gone = sorted(before.keys() - after.keys())
        restarted = sorted(name for name in after if after[name] != before.get(name))
        return gone or restarted or status, f"applying the same file again gave {status}, restarted {restarted}, and left {gone} stopped"


main(test)
