# A moved volume changed its device number

A model tester found it, and another model fixed it.

**How it showed.** SQLite lost up to 499 of 600 commits, with one connection from before a move and one from after (move-1).

**Cause.** The heir mounted the volume on whichever loop device was free, and SQLite knows a file by its device and inode.

**Fix.** A movable service's volume has a loop device between 4,096 and 65,535, from a hash of the cluster's key and its name. Other mounts skip those. The trial checks that it is free, and the heir that it has it. Keeping the source's ordinary number was dropped on paper: any other mount takes the lowest free one in the pause. Two volumes on one host collide once in 61,440, and the second then starts 10 s late and cannot move.

**Test.** `move/sqlite-loses-commits-after-a-move`.
