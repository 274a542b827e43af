# Pending ends vouched for each other (fate-3)

Found by a model tester, and fixed by a model.

**How it showed.** A spoiled task failed at its end, and a group mate that ended 20 ms later ended cleanly.

**Cause.** The switch takes a task that is ending for well. One survey then condemned one task and let the other go.

**Fix.** The controller condemns first, and drops the steps of every task that a condemned one reaches through groups and mounts.

**Tests.** `deaths/a-spoiled-tasks-group-mate-ends-clean.py`.
