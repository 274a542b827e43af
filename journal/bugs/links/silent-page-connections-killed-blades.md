# Silent page connections killed sound blades (links-10)

Found by a model tester, and fixed by a model.

**How it showed.** The network swallowed the switch's connections to both mirrors while the standby was down. Heartbeats and new connections worked, and the region was lost after 20 s.

**Cause.** A page link was replaced only if the heartbeats' link had gone stale too.

**Fix.** Beside a link that has owed an answer for 1.5 s, the pipeline dials a probe, and replaces the link if the probe echoes a page first.
Simply dialling again would not do: behind a small MTU each new link answers a ping, so the blade would never be declared dead.

**Cost.** A link on which one frame takes over 1.5 s may be replaced needlessly, once in 10 s.

**Left.** A port's or a relay's silent connection (links-1).

**Tests.** `links/dead-page-connections-lose-both-mirrors.py`, and `takeovers::silent_page_links_are_replaced_and_nobody_dies` in the simulator.
