# A blade behind a small MTU kept rejoining (links-2)

Found by a model tester, and fixed by a model.

**How it showed.** The blade died and rejoined every 5.5 s. Each rebuild onto it blocked its mirrors' writes again.

**Cause.** A dead blade restarted once a switch had answered a small message.

**Fix.** That question and its answer are each as large as a page.

**Cost.** The protocol changed.

**Left.** The standby's answer counts too, so a blade that shares its host, or whose pages miss only the active switch, still rejoins.

**Tests.** `links/a-blade-behind-a-small-mtu-stops-its-mirrors-for-good.py`, and `takeovers::a_blade_behind_a_small_mtu_dies_once_…` in the simulator.
