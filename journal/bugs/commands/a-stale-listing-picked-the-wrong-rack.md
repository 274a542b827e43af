# `delete` went to the wrong rack after a stale listing (services-3)

A model tester suspected it by reading, and did not see it in 7,215 tries under random faults. A model reproduced and fixed it.

**How it showed.** Racks 0 and 1 both had a volume `v`. On a host that was cut off before rack 0's was made, `volume delete v` deleted rack 1's, when
the partition healed between the listing and the command. Healing after 1.2 or 2 s did not show it, since the listing waits longer than that for a majority.

**Cause.** `rack_of` chose the only rack whose listing had the name, even if no majority stood behind the listings.

**Fix.** It leaves the usual rack only if every listing is current, and otherwise asks for `--rack`. That covers `reset`, `untaint` and `move` too.

**Cost.** None with a majority. **Test.** `testing/regressions/history/a-stale-listing-picks-the-wrong-rack.py`.
