# A service was placed on a mount's bare folder

Id: recover-6. A model tester found it.

A service named a mounted volume by its path. Its host had no room, so it started on another, and synced to the empty folder there. The rack learns that a service uses a mount only at its first `open`,
and until then only preferred the host of its tenant's mounts.

It now stays there while that host has a processor blade that could take it. So a tenant with a `volume mount` no longer spills new services to other hosts by itself, and detaches them there instead.

**What is left.** A service that has opened nothing there yet still leaves a host that is dead or drained, or when it is moved. It can then write to the bare folder.

| Option | Verdict |
| --- | --- |
| Never let it leave | One mount would take failover and drains from every service of its tenant on that host. |
| Look for the mount's path in its command | A path in a configuration file would be missed. |
| Cover those folders on the other host | It would close this, and was not built. The rack does not know the paths of mounts that are no services, and each such service would need a mount namespace, which changes what an ordinary user sees and what can move. |

**Tests.** `recover/a-service-is-placed-on-a-mounts-bare-folder.py`. `recover/a-service-leaves-a-mount-before-it-has-used-it.py` shows what is left.
