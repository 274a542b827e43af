# Restarting many services killed the next processor blade

A model tester found it, and another model fixed it.

**How it showed.** A dead blade's 500 services restarted on a sound one, which was declared dead on a busy host (size-2).

**Cause.** Every start forked the blade at once, and the thread that sends heartbeats waited behind those forks for the memory map.

**Fix.** A blade starts four attempts at a time, each until it is admitted or has had 500 ms. Starts that follow no failure go first. Attempts that wait before their admission so start at only eight a second. A shared queue of launches was rejected, since one that blocked would hold up other tenants. A small helper process would also do, but a handover needs the attempts to be the blade's own children.

**Test.** `size/restarting-many-services-kills-the-next-processor-blade`.
