# A dead mount's holders

Written by a model.

**The problem.** An ext4 that has been shut down [answers from its cache](../bugs/mounts/dead-mount-answered-from-its-caches.md#open-access-8b), through mappings and open folders. Writers on the same host were refused meanwhile.
Four scripts showed what was left: a mapping and a folder while another host writes, a folder after a mount has restarted by itself, and the death of every process.

**Other hosts now ask.** The rack records the host of each volume's last `volume mount`. A task on another host that maps the volume first asks a live processor blade there, and is refused with the holders' names.
The earlier objection was that the rack cannot tell a host that is off from one that has lost its blades. That is so, but it is no reason not to ask a host that answers.

It costs each such task a TLS connection and a process on that host, until the volume is mounted for a whole host elsewhere. If the blade is live and silent for 10 s, the task is refused.

**Security hooks were built, and taken out.** Two BPF programs would fail each lookup, read and listing on the dead disk, named by its sequence number. A child of a processor blade kept them for as long as the file system
lasted. The guard could not, since a service's next start waits for all processes of its last. The test machine refuses to load programs of that kind, with `EPERM`, so they have never run.
We would not put untested code on every mount's way back. It is in the commit "Try barring a dead file system with BPF security hooks".

| Left open | Why |
| --- | --- |
| A folder or an overlay, after a mount has restarted by itself | The hooks should close it. Waiting instead would let an idle shell keep a service down. |
| Another host writes, and the first has no live processor blade of root's | Nobody can be asked, and waiting would make each loss of a host need an operator. |
| The mount, its guard and every processor blade die together | Only hooks that are pinned from the mount's start would outlive them, and those would not reach mapped pages. |

**Tests.** `clients/dead-mounts-pages-outlast-another-hosts-write.py` and `clients/dead-mounts-folder-outlasts-another-hosts-write.py`, which now accept a refusal that names the holder.
