# A failed program changes a volume through an overlay

A model tester found this by reading.

A program's class gave it SIGTERM and a grace. After its group had failed, it renamed a file through an overlay whose upper layer was on a `volume mount`. The volume kept the change in 3 of 3 runs.
The same call on the volume's own folder gave `EROFS`.

The program had opened nothing there, so it kept its grace, and its volumes were made read-only. But an overlay writes through a private copy of the mount, which `reach.rs` neither changed nor counted.

**Fix.** An overlay now counts as a volume if its upper layer lies on one, or cannot be found while the host has one.

**Test.** `client/a-failed-program-changes-a-volume-through-an-overlay.py`.
