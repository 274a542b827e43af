# A tester of credentials, the seal and the upgrade

A model that had written none of this code read it, and then tried to break it on real processes. The worst finds came from reading two features together.

## Found

| Find | Cause | Now |
| --- | --- | --- |
| A replica refused every snapshot of 5d746d2a that had a task. | A stored field had been deleted, and no fixture was of that release. The author of the credentials' change saw it by reading. | Fixed, with the fixture `protocol-5` |
| A service's `LD_LIBRARY_PATH` acted on the root process that mounts its volumes. | That process got the program's variables. The same author saw it. | Fixed |
| After an accepted loss, a tenant's service started as root. | The seal took the tenant's user away, and the caller stood in. | Fixed; see [the seal's entry](../decisions/a-roll-call-and-a-seal.md) |
| Accepting one rack's loss kept another rack from being sealed. | The revocation that it spreads also marked a loss as accepted. | Fixed |
| A wiped log that had one region was never sealed, so a revoked key worked. | A stamp of another origin counted only in an empty rack. | Fixed |
| A resize that was repeated after an accepted loss made 22 MiB of a synced file read as zeros. | The bar on growth had been deleted. | Fixed |
| `run --detach --volume` succeeds for a missing program if the tenant's user is not root. | The program starts through a wrapper, whose own start counts. | Fixed. `run` first executes the program under a tracer that kills it before its first instruction. Searching the path would miss a bad interpreter. |
| While a rack waits for a part, `run` blames the controller's majority. | Its retries end with a command that is too late. | Fixed by its author, and not tried again |
| After `down`, a service's arguments were left in plain text under `services/`. | An attempt read them from a file, which stayed if its blade ended first. | Fixed. That file is in memory now, so no crash leaves it either. |

## What held

- **The upgrade.** Three hosts of 5d746d2a had three tenants, four services, a mount, a mapped file, a snapshot, a clone, a revocation and a backup.
  After `down` and `up` by the manual, no rack was held or sealed, each service had started once more as its old user, and every acknowledged line was in its file.
  The revoked key stayed revoked, and `apply` restarted nothing. A new backup had no argument in plain text, and the old one was restored.
  It held twice more: after 4,900 further commands, which is enough for snapshots of the log, and after every process was killed in place of `down`.
- **The audit's upgrades** from 5d746d2a kept every promise that they test.
- **No false seal** came of twelve crashes of the replicas under load, with other parts or all, nor of a lone replica's restarts, a wiped disk or replica, added or removed blades, or a copied cluster.
- **A sealed rack** refused `run`, `backup` and `volume create` with its cause. `drain`, `restart`, `down`, `up` and adding a rack worked.
- **Revocations** held in three racks, in one that was added later, beside a dead or paused processor blade, and through a restore.
- **A tenant's user** with a volume ran with `--map` and `--memory`, through `restart --all`, and after a restore.

By design, `down` and `up` with one broken storage blade stop the whole rack until `controller proceed`.

Not tried: containers, a full host or quota beside a seal, slow links, the bound on locks, and library programs. The stored types were compared by reading, and only the one field had gone.

## Tests that changed

| Tests | Verdict |
| --- | --- |
| Those changed for tenants' users and sealed arguments | The old ones shared root between tenants, or demanded arguments in the log. The new ones are as strict. |
| Those that give up an absent blade, or follow `delete-copy` | As strict, or stricter. |
| The two on a repeated resize | Weaker: they no longer accepted the loss, so a sealed rack passed them. That hid the zeros above. |
| Those that ask for a tainted region or the right data | They now pass by the seal's taint, whatever the copies' judgement does. Only the simulator's scenarios without stamps still test that. |
| `a-revocation-leaves-the-present-key-working` | It passes by the seal's revocation. `a-revocation-ends-keys-that-every-folder-has-forgotten` has its old strength. |

The tester changed four more, and nobody else has read those changes. Two only had a wrong set-up. In `cluster::upgrade`, protocol 3's degraded volumes now follow the advice to `delete-copy`.
Protocol 1's services must now give their refusal, where they used to run, so nothing shows any more that one of them would start.
