# A container's bind answered from a dead mount

Id: client-10. A model tester found it.

After `stop` and a new mount, a container's bind still gave the old listings and links. Tombstones reached only the guard's own mount namespace.

The guard now looks at the mounts of every process, and covers each dead folder that one can still reach. Mounts inside it are copied onto the tombstone. A process whose root is on the dead file system counts as a holder.
Counting every such namespace as a holder was dropped: any `unshare --mount` on the host would have kept the volume from being mounted, and a mount that restarts by itself passes over folders.

**Cost.** Two `readlink` calls for each process at a mount's end, and a `mkfs.ext4` in memory and a loop device for each bind.

**Test.** `client/a-containers-bind-answers-from-a-stopped-mount.py`.
