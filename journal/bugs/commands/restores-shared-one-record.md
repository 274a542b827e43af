# Restores shared one record, which was written late

Ids ops-19, ops-3, ops-2 and ops-7 at 27a980e6. A model tester found them by reading the code.

A `backup` after a restore that was interrupted while it copied erased a volume's only copy. A restore of another backup overwrote the record of an
unfinished one, whose repeat then set later writes aside and ran a job twice, or which exited with 0 without its services. After Ctrl-C, a repeat
skipped a service that had failed.

A rack had one record, first written as the volumes were put in place. Only the command's last step put a failed service back into it.

Each restore now has its own record, written before the backup is even checked, and taken back if the check fails. A processor blade reports a first
attempt that could not start as such, and the rack itself returns that service to the record. A restore also fails if another has replaced its volumes.

We then killed and crossed 343 restores at random. None lost anything, but eleven failed because one took another's working volumes for leftovers,
whenever that was between two of them. A restore now keeps a task open while it fills (`backups/a-restore-keeps-the-working-volumes-of-another`).

It costs one more commit for each rack. A restore that is given up with Ctrl-C now keeps `backup` out of its folder until it is repeated, or the
manifest is deleted. We thought of letting a later restore of the same names end the record, but then the first backup may be the only copy of its moment.

The four scripts are in `testing/regressions/ops`, and the state's tests in `restores.rs`.
