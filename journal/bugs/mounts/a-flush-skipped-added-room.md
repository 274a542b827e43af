# A flush skipped the room that a resize added

Id: mounts-1 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** A flush on an older NBD connection, or in an older `--map` task, was confirmed. A power cut then lost earlier writes of others to the new room.

**Cause.** A flush went to the extents that its mapping knew.

**Fix.** A port marks the flush of the last extent that it knows as reaching to the volume's end. If there is more, the switch cuts it at that extent's end, and the port
goes on with the next. Telling tasks of the growth was rejected, since that news can come after another task's write.

**Cost.** Two round trips for each extent that the mapping does not know. Such a flush also waits for those extents' blades.

**Test.** The script.
