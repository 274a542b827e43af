# Services take turns

`apply` and `drain` used to check, stop and start in three steps of the command. A rival command, a broken link or a start that did not fit then left
a service down, or stopped the last ready replica.

Now one controller command carries what its sender saw of the tenant's services. It is refused if one has changed or is leaving, or if the next start has
no place. Otherwise it marks the attempt as leaving. The processor blade stops it and reports once its processes have exited, and the controller
queues the next start in that same step.

| Option | Why it lost |
| --- | --- |
| A lock that the command holds | An interrupted command would leave it held, or the service removed. |
| Removing the row, as `stop` does | The next start could begin while the old mount still flushes. |
| Keeping the id for a new launch | A late process of the old launch could pass for the new attempt. |
| Having `apply` wait until every other service is ready | The change may be what a broken one needs. It waits only for those that another command has moved or restarted. |

The controller does not know who is ready. So a replica that hangs between its check and the command is still missed.
