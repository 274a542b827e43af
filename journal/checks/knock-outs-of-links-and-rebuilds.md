# The knock-outs of links and rebuilds

Each of 87 rules was taken out in turn. We ran the scenarios until the first failed, and then 2,000 ordinary seeds, with 400 of `--bad-links` or 1,000 of `--copies`. The scenarios caught 82.

| Survivor | Why | Now |
| --- | --- | --- |
| `an-isolated-switch-gives-way` | Nothing had more tasks on the isolated switch's host than on the others. | A scenario has the only task there. |
| `a-failure-must-outlast-the-standby-s-trial` | Its scenario dropped dials, and a late call passes both switches' trials at once. | A scenario ends a small MTU. |
| `a-stale-link-is-replaced` | The blade's page link was replaced too, and showed that it lived. | A scenario cuts off an idle blade. |
| `a-returned-blade-s-data-links-are-replaced` | A pipeline replaces a silent link by itself, once in 10 s. | A scenario has three partitions in a row. |
| `a-rebuild-ends-only-once-members-confirm-its-start` | By our reading it changes nothing: a member confirms the rebuild's last term only after all earlier writes. | The knock-out is gone, and the guard stays. |

Each new scenario fails under its knock-out.

## The simulated operator

It reset every lost region that a former member's copy brought back, so nothing read such a copy. It now resets one only if some blade has applied a later write than that copy has, and untaints the others.
In 6,000 ordinary seeds and 6,000 of `--copies`, about 35 extents came back that way, and every checker accepted those that had all their writes. So the weaker operator hid nothing there.

Our first version forgot a memory blade's writes when it restarted, and so took an old copy for the latest in one seed.
