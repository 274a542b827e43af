# A dead mount answered `ls`, `stat` and `readlink`

Ids: access-8, and access-8b, which is open. A model tester found it, and a model fixed the first part.

**How it showed.** A mount was killed, and its volume was changed elsewhere. The old path still gave the old listing, sizes and links.

**Cause.** An ext4 that has been shut down does not check that on those paths, and its journal pins the blocks in the cache.

**Fix.** Whoever shuts it down replaces it, at each of its paths, with a tombstone: a 2 MiB ext4 without a journal, shut down, with an empty device and nothing cached.
Every lookup there gives `EIO`. Mounts inside it are moved over. A dead FUSE mount would not do, since it gives `ENOTCONN` and fails even a `stat` of the folder.

**Cost.** One `mkfs.ext4` in memory at each failure, during which the old answers go on. The folder's device number changes at the failure, and again at the next mount.

A new mount on the same host first waits, for up to 5 s, for the guards of killed mounts to finish that. So the script needs no wait of its own, and its `MODE=slow` fails without this one.

**Test.** `access-8`. Its case for `mmap` moved to `access-8b`. Five `connect` scripts tell a new mount by its disk's sequence number and a `sync`, and `tools-18` takes `EIO` for "not back yet".

## Open: access-8b

Pages that a program outside `run` has mapped, and folders that it has open, stay in the old file system. `MADV_PAGEOUT` and then `POSIX_FADV_DONTNEED` left a page that two processes had
mapped. A direct write or a truncation would drop it, but ext4 refuses those once it is shut down. Only killing those programs is left, as the rack does with those under `run`.

A second attempt, on Linux 7.3, tried these on the dead file system:

| Step | Result |
| --- | --- |
| `fsync` of the loop device, a remount, `EXT4_IOC_CHECKPOINT`, then `BLKFLSBUF` | An open folder still answered `stat` and listings. |
| Punching a hole in each mapped file. ext4 drops the pages before it notices the shutdown. | A synced page then gave SIGBUS, but one that had not been written back read as zeros, which is worse. It also needs a writable descriptor, and none can be opened after the shutdown. |

A mapped hole still read as zeros, and `fstat` still answered. Neither involves the device, so no handling of the cache can end this bug.
What could: killing programs that never joined the rack, which now get errors and live, or serving the files through FUSE and not the kernel's ext4.

## Refusing the next writer

The old answers are right until somebody writes again. So a mount's entry in the host's list keeps a second name for as long as its loop device exists. Before a mount, an export or a map of that volume, `/proc` is searched for
mappings and open folders on that device, and the command refuses and names their processes. The search runs only while such a device exists. `mounts/a-held-dead-mount-keeps-its-volume-unchanged.py` tests it.

Ordinary users and the library can read neither the list nor other users' processes, so their processor blade searches for them. The second names lie in a folder for each volume, which anyone can see,
and a task asks only if that exists. `mounts/a-held-dead-mount-keeps-out-every-writer.py` tests that.

A mount that restarts by itself has nobody to ask, and promise 10 wants it back.

| Option | Verdict |
| --- | --- |
| Pass over every holder, as at first | A program goes on reading old file data. |
| Wait for every holder | An idle shell in the folder keeps a service down, and such shells are common. |
| Kill the holders, as cluster managers do | They never joined the rack, and may have unsaved work elsewhere. |
| **Wait for mapped files, and pass over folders** | Chosen. Mappings outside `run` are rare, and only they give file data. |

The cost is that any local user who can map a file there can keep the mount from restarting. At first each start failed, so after 30 the rack gave the mount up, and only its log named the process.

| How to wait | Verdict |
| --- | --- |
| Fail each start, and do not count those | Up to 30 s late, and each start adds an event and an ended task, which push out the rest. |
| Wait before the task is opened | Without a task it hears of no `stop` or `down`, and has no way to tell the controller. |
| **Wait as an admitted task** | Chosen. It also keeps other hosts from writing the volume. It must answer a snapshot's request to write its cache, and `--force` needs a `stop` first. |

`mounts/a-restarting-mount-waits-for-a-mapping.py` tests the wait.

| Left open | Why |
| --- | --- |
| Listings and `stat` in an open folder, after such a restart | See above. A BPF security hook could refuse lookups on a dead device, on kernels that have those. [That could not be tested](../../decisions/a-dead-mounts-holders.md). |
| Another host, [unless it can ask the first](../../decisions/a-dead-mounts-holders.md) | The rack cannot tell a host that is off from one whose processes of the cluster have all died. Waiting for its release would make every loss of a host need an operator. |
| Ordinary users and the library, if the processor blade is not root | Nothing that they can ask may read the list. |
| The whole cache, if the mount, its guard and every processor blade of the host die together | Only a process can shut ext4 down, and the kernel allows every open once a watcher has gone. One more watcher would only add one more process to kill. |
