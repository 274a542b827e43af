# A tenant whose user was unknown ran as root, or as another tenant

Ids ops-1, ops-4, ops-15, ops-11, ops-10 and recover-7 at 27a980e6. Model testers found them by crossing a seal with backups, `apply` and new racks.

A seal listed the tenants whose user it doubted. So it missed those that the log had forgotten, and neither a backup nor a new rack got the list.
`restore` skipped the check for shared users, `--only` dropped the revocation of all credentials, and the seal's events had no tenant.

After a seal the rack now lists the tenants that it is sure of, and doubts all others. New racks inherit both lists, once the roll call has ended.
A backup names the doubted tenants. For an earlier release's backup, the revocation of all credentials shows that there was a seal.
Reading on, we found three more ways: a replaced service could take another tenant's caller, a backup's named user could be another tenant's by now,
and a `tenant user` that was refused at the limit still ended the doubt.

The cost: after an accepted loss, every new tenant needs `tenant user` once before its first service, for good.

The scripts are in `testing/regressions/ops` and `recover`.
