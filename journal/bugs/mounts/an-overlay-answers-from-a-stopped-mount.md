# An overlay answers from a stopped mount

A model tester found this by reading.

An overlay had its lower layer on a `volume mount`. The mount was stopped, mounted again and changed. A new task then listed the overlay, and got the old names and links with status 0.
A file that was mapped through the overlay kept its old page, and did not keep the new mount out. Each showed in 3 of 3 runs, and neither with a bind mount.

An overlay keeps a private copy of each layer's mount, which no table lists, so no tombstone replaces it. Its files show the overlay's device number, so the search for holders misses them.
By reading, that search also misses a process's root folder, and folders that are held with `O_PATH`.

A task that has opened a file of the volume through an overlay does fail with the mount.

**Fix.** The search now counts root folders, overlays that name a layer in the mount's folder, and files that are mapped through those. So the next mount is refused, and names them.
It misses a layer that was named by a relative path or through a link elsewhere. A mount that restarts by itself passes over an idle overlay, as over an open folder.

**Test.** `client/an-overlay-answers-from-a-stopped-mount.py`.
