# A user for each tenant

**The problem.** `tenant user` applied only away from the caller's host. From one file that root applied, some services ran as root and some as the tenant's user. A service
with a volume needed `root` as that user. Any two tenants whose services ran as one user could read each other's credentials.

**One user cannot hold two tenants.** Hiding the key's file is not enough. A process can read and trace others of its user, and rewrite their programs and data.

| Option | Verdict |
| --- | --- |
| Pass the key in a descriptor | No: `/proc/PID/fd` and `ptrace` reach it. |
| A user namespace or a Landlock domain for each attempt | No. It stops tracing, but not the rewriting of files, and does nothing against root. Landlock also forbids the mounts of `--map`. |
| Make up a uid for each tenant | No: the service could not write its own working folder. |
| Refuse every service of a tenant without a user | No. One tenant on a laptop is ordinary, and harms nobody. |
| **Refuse the second tenant that would run as the same caller** | Chosen. The refusal names the command that mends it. The operator can still name one user twice. |

The rack makes that check in the command that adds the service. A check by the processor blade, of the keys' files, would have covered all the host's racks, but would miss a service that waits to
restart, and race with `stop`. So the command line asks the host's other racks. That is enough, since the check guards against a mistake: whoever has the user can read the keys without detaching anything.

**The tenant's user applies on every host,** for services that this release detaches. An older one has files that its caller owns, so it keeps its rule until it is detached again.
A user of `root` does not raise a caller on its own host, or the setting that volumes used to need would have become a way to root there.

**Volumes.** The attempt stays root to mount, and its program and check give up root, with `no_new_privs`, which also keeps them untraced. Only root may detach such a service.
Anybody else would choose the variables of a process of root's, and have the kernel parse a file system of its own making.

**What is left.** Root and the owner of the cluster's folder can read the secret, so a lone tenant's service that runs as either is as trusted as the operator. The promises say so.
