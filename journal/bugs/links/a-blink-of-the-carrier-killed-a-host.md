# A blink of the carrier killed a host

A model tester found it, and another model fixed it.

**How it showed.** A carrier loss of 0.3 s stalled writes for a second, and the host's blades were declared dead (record-4).

**Cause.** Linux forgot its neighbours, asked for them during the cut, and asked again only a second later.

**Fix.** Each part sets `arp_evict_nocarrier` or `ndisc_evict_nocarrier` to 0 on the interface that has its address. That takes root, and outlasts the part. It does nothing if the advertised address is on no local interface, and IPv6 was not tested.

**Test.** `record/a-blink-of-the-carrier-kills-a-hosts-blades`.
