# Three faults of a cold start's opening

`fatewire-sim --copies` found each in one seed of several thousand. Each now has a scenario, which fails without its fix.

## A rebuild's target tainted a whole region

**How it showed.** The switch and a majority lost power as a drain's copy ended. Both members were whole, and the region was tainted.

**Cause.** The members are stamped with a term that names the target, and get its first record, while the target has yet to take it. A named blade that does not know its term counts as *blank*,
like one that has restarted and may have gone on alone before.

**Fix.** A partial copy in memory, on a blade that is no member, is not blank. Had the group gone on without the members, that copy would have been begun from the later history, and the comparison would show it.

**Rejected.** Holding the first record back until the target has the term would leave the rule alone. But a target knows only the terms from before its rebuild began, so any new term during the copy would still make it blank.

**What remains.** If the target dies in that same instant, the region is tainted, as when a member dies with the majority.

## A region's sound extents served after its taint

**How it showed.** A write was acknowledged that had begun after the commit which tainted its region for another extent.

**Cause.** A declaration holds its regions before it is proposed. A group's doubt of its copies held nothing.

**Fix.** The supervisor holds the region from that request until the group's row changes, or the controller refuses. We had planned bits of its own. The loader adds these regions to the declaration's bits instead, so a request reads no further word.

## A region was left on disks alone

**How it showed.** With `second_copy = "disk"`, a group with two copies ended with three members.

**Cause.** The DRAM copy died as a move between two disk-memory blades ended. The switch found both disks whole, and made both members. The group then had its two copies, and got one in DRAM only because they shared a host.

**Fix.** The controller keeps each tier's share of the members that an opening names. The switch does not know a region's tiers.
