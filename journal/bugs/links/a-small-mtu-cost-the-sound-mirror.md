# A switch behind a small MTU gave up the sound mirror (links-7)

Found by a model tester, and fixed by a model.

**How it showed.** The active switch's host, which also had one mirror, dropped large packets. The switch declared the other mirror dead and then handed over. Its successor declared the last copy dead.

**Cause.** A stuck blade's death waited only if it did harm by itself, although the switch's own trials were already losing pages. The takeover then put the last copy behind the fault.

**Fix.** A stuck blade on another host is spared for up to 8 s while no trial of any distant processor has passed since its link went silent. And before a takeover for lost pages,
the standby must have a page echoed by the blades that hold all of a mirrored group on the active switch's host. Trials of a blade's data lane now always end with an echo.

**Cost.** If the only distant processors share the bad host with the blade, writes wait 8 s and not 5. Where a takeover would lose a region, tasks wait for the fault to end. The protocol changed.

**Tests.** `links/one-hosts-small-mtu-loses-a-mirrored-region.py`, and `takeovers::no_hosts_small_mtu_loses_…` in the simulator.
