# A lost stamp counted as agreement, and a held rack took moves

Ids ops-5, move-9 and recover-2 at 27a980e6. A model's review suspected the first two, and model testers showed all three.

- A storage blade that could not read its `seal` answered the roll call with no stamp, so an older log served. A store that has copies now keeps a
  stamp that says "lost", and the blade stays absent until the operator proceeds, with or without a loss. Sealing at once would have revoked every
  credential for one bad block. The cost is one command after a cold start with such a block.
- A held rack refused only listed commands, so `move` and `drain` stopped a service that could not start again. An exhaustive match now lists what it takes.
- A seal trusted the log's record of the mounts that a service had used, so one started on the bare folder. It now waits for every mount that its
  tenant had on its host. If the log has forgotten the mount too, nothing is left to show it.

The scripts are `ops/a-damaged-seal-file-hides-an-older-log`, `move/a-held-rack-stops-a-service-for-a-move` and `recover/a-service-restarts-on-the-bare-folder-after-a-seal`.
