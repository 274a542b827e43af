# Three more faults of a restore

A model tester found them. Their scripts are in `testing/regressions/backups`.

- **The repeat after a doubtful start restored everything.** That service left the record, and the last step then marked the record as ended. A command
  with such a start now leaves it open (`a-repeat-after-a-doubtful-start-restores-everything`).
- **`--only` started a service on another tenant's live mount,** if it also had a mount of its own. It is now held back if it has more folders than named
  volumes (`a-partial-restore-starts-a-service-on-another-tenants-mount`).
- **Twelve snapshots of 40 MiB filled disks of 400,** and another tenant's write failed. Each was written out in full. A volume now begins as a clone of
  the likest one that has been filled, and gets only the pages that differ (`a-restore-fills-the-disks-and-ends-another-tenants-service`). That costs
  reading both chunks where they differ. A backup whose own data does not fit still fills the disks, as any writer can.
