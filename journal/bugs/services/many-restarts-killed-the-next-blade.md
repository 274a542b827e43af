# Restarting many services killed the next processor blade

A model tester found it. Another model removed two of its causes, and it is still open.

**How it showed.** A dead blade's 500 services restarted on a sound one, which was declared dead on a busy host (size-2).

**Cause.** Every start forked the blade at once, and the thread that sends heartbeats waited behind those forks for the memory map. Even one fork is enough, if it loses its core: the watchdog that should boost it then waits in a page fault too.

**Fix.** A start no longer forks: `exec::Session` clones with shared memory, as `vfork` does, so the watchdog takes no page fault. A blade also starts four attempts at a time, each until it is admitted or has had 500 ms. Starts that follow no failure go first. Attempts that wait before their admission so start at only eight a second. That limit alone was my first try, and the blade still died in 2 of 2 runs, once with only 14 tasks. Forking at real-time priority was my second, and it died at the third kill. A drain's trial, which comes alone, still forks that way. A shared queue of launches was rejected, since one that blocked would hold up other tenants. A small helper process would also do, but a handover needs the attempts to be the blade's own children.

**What is left.** With all of that, the blade still died in the one run that was made, at a load average above 200 on 32 cores. Sampled stacks show the control thread in `mmap`, which it calls for each new thread and control page, queued behind dozens of the blade's ordinary threads that start or end. So it must stop making threads and mappings itself, or those threads must be pooled. The first three tries were not compared under equal load.

**Test.** `size/restarting-many-services-kills-the-next-processor-blade`, which is expected to fail, and a unit test in `exec/session.rs`.
