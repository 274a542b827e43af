# An upgrade replays a move differently (an-upgrade-replays-a-move-differently)

Found by a model tester.

**How it showed.** Under 27a980e6, a service's volume was deleted in the pause of its move. After `down`, the new binary and `up`, the rack was sealed. Once the loss was accepted, two later volumes were `healthy` and read as zeros. A drain of the move's target, in place of the deletion, sealed the rack too.

**Cause.** `check_unmapped` had come to refuse a kept volume, and `AddTask` to admit an heir's mount on a drained blade. Neither had a `Feature`, so an old log replayed with other outcomes and other ids. `within_tiers` had no flag either. No release had these changes.

**Fix.** The features `KeptForHeirs` and `TermsWithinTiers`. The change to terms is flagged by reading alone.

**Test.** `testing/regressions/operator/an-upgrade-replays-a-move-differently.py`.
