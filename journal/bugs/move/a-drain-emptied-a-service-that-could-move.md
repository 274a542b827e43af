# A drain emptied a service that could move

A model tester found it, and another model fixed it.

**How it showed.** Redis restarted empty under a drain that exited with 0, if it was still arriving, spawned programs or had a Unix client (move-11, use-1). The demo's drain moved nothing, and the demo did not notice (use-2).

**Cause.** The drain tried each service once, and took any error for a reason to restart it.

**Fix.** It waits until the service is at rest, repeats a refusal for 10 s, and then halts and names it. Only a service with a `before_stop`, or one that the controller says can never move, is restarted. The demo fails if Redis stays. A lasting refusal now costs 10 s and a failed drain, also where CRIU is missing.

**Test.** `move/a-drain-empties-a-service-that-could-move`, `use/a-unix-client-costs-a-drained-cache-its-memory`, `use/the-demos-warm-drain-moves-nothing`.
