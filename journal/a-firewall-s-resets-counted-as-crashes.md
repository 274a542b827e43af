# A firewall's resets counted as crashes (K23)

It was a known issue. A model reproduced and fixed it.

**How it showed.** The blades' hosts rejected the active switch's packets with TCP resets. Healthy blades were declared dead at once, and again each time that they rejoined. A refusal got no grace, even for a last copy.

**Cause.** A closed heartbeat link or a refused dial was certain evidence, with no second opinion.

**Fix.** A crash closes the idle liveness link first, and a firewall leaves that link alone. While it is open, resets and refusals count for nothing. After that they wait for the second opinion, as a processor's closed link does.

**Left.** A reset of the liveness link itself counts as a crash, as does a refusal before there is one. Asking the standby first would take longer than the 50 ms in which a crash must be noticed.

**Cost.** A blade that closes its listener and lingers is declared up to 0.5 s later. A processor with a very short `silence` may be declared 50 ms later.

**Tests.** The scenario `a_switch_that_a_firewall_rejects_gives_way_and_nobody_dies`, and the script `core-K23`.
