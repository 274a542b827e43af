# A copy on XFS took the room for overwrites (outside-12)

**Found** by a model tester: after a plain `cp -a` of their folders, overwrites on a nearly full disk made both storage blades exit.

**Cause.** The copy shared the file's blocks. The store took them for its own, so the slots that it had reserved needed new room when they were written.

**Fix.** A start counts shared blocks as having no room, and reserving a slot unshares it. While slots in use are shared, a full disk refuses writes as it does for a volume with a snapshot.

**Left.** A copy that is made while the blade runs is noticed only at its next start. The anchors and the seal take their few blocks from the room for other files.

**Test.** `a-copy-on-xfs-takes-the-room-for-overwrites`.
