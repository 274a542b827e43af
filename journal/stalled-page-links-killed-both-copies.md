# Stalled page links killed both copies (core-6)

Found by a model tester, and fixed by a model.

**How it showed.** The active switch's host dropped packets over 1,400 bytes. Heartbeats passed and pages did not, so both blades of a region were declared dead after 20 s.

**Cause.** The second opinion compares only heartbeats, so a stuck page link was always blamed on the blade.

**Fix.** If declaring the stalled blades would fail a task or lose a mirror group, the switch asks to be replaced first. The standby cannot tell whose fault it is, so a successor that meets the same stall blames the blades.
Heartbeats as large as a page were rejected: they would find a wrong MTU, but no other fault of the page links.

**Cost.** A blade that is really stuck, and whose death does harm, is declared about 5 s later, after one needless takeover. A drained standby does not take over for a stall, since it would hand back at once.

**Tests.** The four scenarios in `takeovers` that name a stall, and the script `core-6`.
