# A key is checked where its command is applied

**The problem.** Replicas and processor blades checked a key against their own rows, and the log got only the tenant's name. A new leader could take a
command before it had applied a committed revocation. An earlier patch had closed the same gap for relayed commands alone. A replica that was cut off also showed a
revoked key its tenant's regions, and a service that outlasted a revocation could detach others for ever.

**Reproducing it.** Slow syncs and a cut just after `--revoke` showed nothing in 5 runs: the leader tells the followers of a commit at once. With the leader's packets
100 ms late, so that the cut catches that message, a revoked key made a region in 4 of 4.

| Option | Verdict |
| --- | --- |
| The leader checks again once it has applied its predecessor's entries | No. A revocation may still be ahead of the command in its own log, and processor blades are left out. |
| **The claim goes into the log, and the rack checks it** | Chosen. The order of the log decides, for commands, tasks and services alike. The relay's patch is deleted. |
| A replica answers tenants from old rows, marked stale | No: that is the leak. A revocable key's query now waits for a majority, and is checked after it. |
| A processor blade serves tenants only while it hears a majority | No. Heartbeats would have to carry that, and it would still be a lease's length late. |
| **`--revoke` asks every live processor blade, and fails if one has not heard** | Chosen. Success then means that no live part serves the key. |
| A revocation also ends running services' keys | No. Rotating a key would break every service that uses the rack. They lose only the right to detach, so the operator has a fixed set to stop. |

**The cost.** A query with a tenant's key takes one more round of confirmation. Without a majority such a key gets no stale `status` and no web page. The operator still does,
also with `--tenant`. A tenant's `stop` and `logs` needed a majority before. A service whose key is out of date can no longer give commands in another rack.

## What else the log held

Arguments often hold passwords, so they are sealed with the environment. The program's name stays readable. The leader seals what earlier releases stored, with
`SealService`. That cleans later snapshots. It cannot clean old entries, freed pages or copies of the log, so such secrets should be changed.

Locks had a bound for each mapping, and a tenant may have thousands of those. It now has 16,384 locks in all. Counting them looks at every region that has locks, which was not measured.
