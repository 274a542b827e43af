# Keeping copies on separate hosts

## The problem

Placement preferred separate hosts, and nothing looked again. With two blades of a kind on each of two hosts, one
host's reboot had every group rebuilt inside the other. The groups stayed there under `healthy`, and the next host loss
destroyed them. `testing/hosts/check-host-loss.py` shows it on 6ad22e0: the mirrored program is ended, and the volume answers `EIO`.

## What to do while a host is away

| Option | Verdict |
| --- | --- |
| Rebuild only on another host, and otherwise wait | It copies half as much after a reboot. But one blade's crash then loses data for as long as the host is away, which may be days. Not built. |
| Rebuild beside the mirror, and move apart later | Chosen. A reboot copies the host's data twice, and no moment is less safe than it has to be. |
| The same, and keep the returning disk's old copy so that only differences move | It would save the second copy of a volume. A stale copy would then outlive its group's repair, and every rule about `former` members would need proving again. Not built. |

## What counts as degraded

A group is *colocated* if it is on fewer hosts than `min(copies, hosts with blades of its kind)`.

- Dead and drained blades count as hosts. Counting only usable ones would call the rack healthy at just the time that
  it is exposed. `remove` is how an operator says that a host is gone for good.
- Three copies on two hosts are healthy at two and one. They survive either host, and a warning that can never clear
  teaches people to ignore it.

## How copies move

There is no new mechanism. A colocated group *needs a newcomer*, like one on a drained blade, and ranks after every
group that lacks a copy. When the newcomer is whole, the later of the members that share a host goes. That is decided
at the end of the move and not at its start, so a death in between needs no special case, and nothing new is stored.

The first idea was to mark every colocated group as needy, and let the existing parking deal with those that have nowhere
to go. Parked groups are all tried again whenever a task frees room, so a rack with a host away would have ranked blades for
every group twice a second. The index now knows which hosts have a usable blade, and looks at all groups only when that changes.

| Who else places copies | Rule |
| --- | --- |
| `--on` with two blades of one host | Accepted, as the released manual promises, and then moved apart. The first blade named keeps its copy. Refusing would break scripts, and exempting would leave the hole open. |
| `region move` onto the mirror's host | Refused, since the rack would undo it at once. |
| A drain of a host's last blade | Allowed: two copies on one host are better than one. The groups are degraded until `undrain`. |
| The balancer | It compared hosts over all of a region's mirrors together, so with three copies it could put one group wholly on one host. It now checks each group. |
| Classes with `dies_on = "any_copy"` | They move too, as they do in a drain, although the balancer leaves them alone. For the length of the move one more blade's death reaches them. |

The new rules apply from the log entry that raises the rules' number. A log of 6ad22e0 replays as it first ran, and its
colocated groups move once the new release leads.

## Hosts in the checkers

In the simulator a host is a named set of parts, and each part keeps its own site and clock. A fault on a host, or between
two, is the existing fault on their parts, so a slow link needs only a delay for each pair of sites. Sharing one site would have
lost the faults on single parts. In `chaos`, a host is a folder and a loopback address, started from a real topology file.

## What the checkers showed

| Taken out | Noticed by |
| --- | --- |
| Colocated copies move apart | Seed 11, and two scenarios |
| A colocated group is degraded | Seed 11, and two scenarios |
| An old copy stays until the new one is whole | Seed 2, and eleven scenarios |
| A copy that shares a host is the one to go | None of 1,000 seeds, because a second move mends the wrong choice. A scenario with three copies now does. |
| The index follows hosts that come and go | Nothing: in the simulator every host joins at the start, and parking then gives the same moves. It is no longer listed as a rule. |
| The whole fix, under `chaos --only-hosts` | Promises 1 and 2, within 10 s |

`chaos` also found a race that has nothing to do with placement. A part that was started just after a kill exited with
"Address already in use". The kernel drops a process's record lock when it closes the descriptor, and frees its sockets a
little later. On a loaded machine the port was still taken after 73 of 155 kills at the moment that the lock came free, and after none once the
process had ended. A part now notes its pid in the lock file, and the next waits for that process if it is exiting. Retrying the
bind would have needed a loop for each socket, and would have delayed the message when a stranger has the port.

## Not done

The rack moves only the colocated group. If the other host is full of data that could go elsewhere, such as unmirrored regions,
it does not make room, and the group stays degraded until someone does.
