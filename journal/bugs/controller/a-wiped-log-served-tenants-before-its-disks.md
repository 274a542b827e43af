# A wiped log took revoked credentials until a storage blade returned

Id K41 at 27a980e6. A model tester found it in an earlier release.

A wiped log knows of no part, so it called no roll, and looked like that of a new rack. But the description still lists the storage blades.
A rack that has heard none of them now takes no credentials that can be revoked, and detaches nothing for a tenant.

We thought of stamps in the processor blades' folders. Those would seal every cluster that is rebuilt on new disks.
The cost is that a new rack serves tenants only once its first storage blade has joined. If that one has an empty disk, the wipe still goes unnoticed until another does.

The test is `controller/a-wiped-log-takes-a-revoked-key`.
