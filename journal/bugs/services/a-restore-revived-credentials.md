# A restore revived credentials, and started a service on another cluster's mount

A model tester found these three. Their scripts are in `testing/regressions/backups`.

Generations of credentials were compared by size, though each log counts from zero.

- A restored service got the lesser of its own and the rack's, and so fresh credentials after a revocation. It now keeps its own, which a restore into
  another cluster translates (`a-restored-service-outlives-a-revocation`). One that had been cut off stays so (`a-restore-gives-a-revoked-service-credentials`).
- A backup's generation replaced a new log's smaller one, which had revoked that very key. If both have revoked some, the restore now draws a third,
  at the cost of new credentials (`a-restore-undoes-a-later-revocation`).

A service that worked on another tenant's plain mount was started in a trial cluster, on the live one's volume. `restore` now looks whose volume is on
each such folder (`a-trial-restore-writes-to-a-mount-that-is-no-service`).
