# A tester of drains, mapped databases and dead mounts

A model that had written none of this code read it, and then crossed it with other features on real processes. Each case ran once, and none lost data or gave a wrong answer unannounced.

## Found

| Find | Cause | Now |
| --- | --- | --- |
| A drain stopped a service whose only other processor blade had died during `before_stop`, or whose replica had ended. | Nothing was looked at again after the command. | Fixed by its author |
| `apply` started a new service beside an older one that named it in `apart`, and then restarted the older. | The rack learnt the later service's terms too late. | Fixed by its author |
| The trial on the next host passed a script whose interpreter is missing, and a longer `min_uptime` did not count for a running service. Both were seen by reading. | | Fixed by its author |
| A restarting mount was given up if a process kept a file of the dead one mapped. | Each start failed. | [Fixed](../bugs/mounts/dead-mount-answered-from-its-caches.md#refusing-the-next-writer) |
| A backup of four databases that wrote without a pause saved two, after 51 s. With two it took 4 s. | The cut needs all its sources free at once. | Open. Holding each free one's writers would end it, but must be bounded, or one long transaction gives the others errors. |
| With `locking_mode = exclusive`, a snapshot waits for as long as the database is open, also in WAL mode. | The lock is all that the rack sees of a transaction. | In the manual and the upgrade notes |
| `down` never began `before_stop`, with a check of 3 s and a `stop_timeout` of 4 s. | One thread runs both commands. | Open |
| `stop` fails if its blade is restarted during `before_stop`, and a null byte in that command is accepted. | | Left. The service runs on. |

## What held

- **`before_stop`**, both succeeding and failing, across a handover, a takeover, a lost majority, a dead memory blade, a rival drain, a rival `stop` and `down`. SIGTERM followed only a success, except at `down`.
  It ran as the tenant's user on the service's volume, and neither it nor the program inherited a descriptor.
- **`apart`** on three hosts, through a restart of each service, a restore, a refused drain and `what-if`.
- **Snapshots** beside a writer with no busy timeout, in the journal modes `delete`, `persist`, `truncate` and `memory`, and across a takeover, a cold start, a handover and a dead storage blade. Each copy had the right sum.
  The writer's death during the wait gave the refusal. A backup of two attached databases ended.
- **A database in WAL mode**, which 5d746d2a saved without its log, is named by `backup` with the cause and the remedy, and that remedy works.
- **A roll call** refused a tenant's key in nine commands, and `logs -f` and `events --follow` outlasted it.
- **A wiped log's** accepted loss was not sealed again by a second old disk, and the revoked key stayed out.
- **Socket activation** passed two sockets with the gate on and off, and with `--volume`, `--map` and `--memory`. Another process's `LISTEN_PID` was left alone.

The tests that these changes had edited are as strict as before.

## Not tried

A full host or quota, containers' `create`, several racks in a roll call, a handover during the search for holders, and a service that has left a mount on several hosts.
