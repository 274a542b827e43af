# A choice served a mixture (recover-8, 9, 10, 11)

**Found** by a model tester. `volume choose` acted on one extent though it failed, mixed moments without `--mix`, and had no way on for a volume that had grown while its mirror was away.

**Cause.** It asked for `--mix` only in a list of known cases, and each extent followed by itself.

**Fix.** Without a fork or `--mix`, one blade must supply every extent, and must not have joined only some since it last had all. Each extent first says whether it could follow, and one commit
then sends the choice to all. Once some extents serve, `--mix` starts those empty that no blade has, if every blade has answered.

**Left.** In a fork, a choice of a blade with only some extents still settles those and fails, since that is how a side on several blades is chosen. The rest stay stopped until `--mix`.

**Tests.** The scripts.
