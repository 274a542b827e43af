# A regrown volume read as zeros (control-2, backup-25)

**Found** by a model, testing 0ef09670. After the log had forgotten a `volume resize`, repeating it added blank extents, and synced files read as zeros.

**Cause.** Nothing on the blades ties an extent to its volume.

**Fix.** `volume resize` and `apply` refuse while a live blade has forgotten extents with later ids than the volume's last.

**Cost.** That also stops the growth of volumes which lost nothing, until the operator prunes. It misses extents whose blades are all down. Recording the
volume's shape in its first extent's terms would be exact, and was not built.

**Tests.** Both scripts.
