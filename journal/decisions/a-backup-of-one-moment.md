# A backup of one moment, whose snapshots end with it

Written by a model. Model testers found the faults.

## The problem

| Fault | How it showed |
| --- | --- |
| Each volume was cut by itself | A program that syncs its log before its tables had its tables ahead in backups. No power cut could do that. |
| The command deleted its own snapshots | After SIGKILL or SIGHUP they stayed. A mount that only overwrote its file then filled the disk, and a dead blade's copies had no room to be rebuilt. |
| One bad volume ended the command | A tenant who filled one disk kept everybody from being saved. |
| The folder could be on a saved volume | Each backup held the last one, and all were lost with the rack. |
| A failed `chmod` was ignored | Every tenant's data could be left readable. |

## One moment

| Option | Verdict |
| --- | --- |
| Freeze the tenant's file systems or programs | It misses exports and library tasks, and a killed backup would leave them frozen. |
| A row for each volume, with a common key | An interruption of one must undo the finished others, which needs a second protocol. |
| One row with all the volumes | Chosen. The switch already holds several extents at once, so it just gets more of them. The new volumes appear in one command. |
| One cut for the whole rack | One tenant's slow mount would delay everyone's moment, and all snapshots would last for the whole backup. Tenants share no volumes. |

Tenants now take turns, so only one tenant's snapshots exist at a time. The price is that different tenants' moments lie further apart.

## Whose snapshots they are

They belong to a library task that the command holds open, and that maps nothing, so no volume's loss ends it. After each command the controller drops the cuts and the snapshots of holders
that have gone. A signal handler cannot see SIGKILL or a lost host, and a timer would have to guess how long a backup takes. The handler is deleted.

Such snapshots count for nothing in a blade's size. They never had to fit when they were made, and counting them afterwards took the room for rebuilds.
A backup that is paused still holds them, and what is overwritten meanwhile takes real room. That is the nature of a snapshot.

## A bad volume

The switch names the volumes that it cannot cut: at once for a full disk, and after 45 s for an extent that does not serve or a mount that does not answer. The command then asks again without them.

The hard part was the earlier backup, since the folder holds only one.

| Option | Verdict |
| --- | --- |
| Leave the volume out | It erases the last good copy just when that is needed. |
| Keep that volume's earlier copy | It goes with tables that have been erased, so the database cannot be recovered. |
| Skip the whole tenant | Most racks have one tenant, so nothing would be saved. |
| Keep all the tenant's earlier volumes, and save the sound ones as `NAME@later` | Chosen. The volumes under their own names are always of one moment, and nothing is given up. Shared chunks are stored once. |

## A job that a restore starts

The record of the restore lost a job only in a second command, so a kill between the two ran the job twice. `RestoreService` now strikes it itself, and refuses a service that is not in the record.
A start that is known not to have run the program is put back at the end of the command. If the command is killed before that, the repeat does not try that service again: at most once is the safe side.

## Cost

A tenant's writes are held while all its extents confirm, which is one exchange between the switch's threads, as for a volume of many extents. With 1,500 volumes of one tenant, a backup took 17 s, and the slowest write to one of them took 91 ms. That is one run on four busy cores, with no baseline.
While a volume does not serve, the hold is tried every 50 ms for 45 s.
