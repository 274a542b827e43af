# A resize restarted a dozing program's timeout

Id: idle-9. Found by a model tester at 0ef09670.

Lowering the cap of a dozing small process made a timeout of 20 s take 35. The doze's summons added a wait in the gate before the ptrace stop, so the sample of the sleep looked outdated.

A summoned thread cannot reach its own code without the pager. So a sample that is current when such a thread is seized now counts at its stop.

Test: idle-9.
