# A manual for users, and a guide for contributors

The manual had 35 pages and 60,700 words, without the known issues and the figures. Users' steps stood between the detector's timeouts, the pool's law and lists of tests, and a tenant's set-up was spread over four pages.

| By `wc -w`, which counts the bars of tables | Before | After |
| --- | --- | --- |
| [The user's manual](../../README.md#manual) | 35 pages, 60,700 words | 32 pages, 39,900 words |
| [The contributors' guide](../../docs/contributing/README.md) | None | 11 pages, 20,300 words |

So nearly all of the gain came from moving text. Repeats, lists of options and descriptions of the live page's panels went, and the short accounts that stand in for the moved rules, and a glossary, took most of that back.

| What | Where it went |
| --- | --- |
| Architecture, testing and ports; each promise's tests | The guide |
| The exact rules of detection, placement, elections, links, stored copies, the pager and the pool | The guide, a page for each subject. The manual says what a user sees of them. |
| `--local`, floors, `--memory`, `--memory-max`, the pool's size, capacity and quotas | One section, [How to choose](../../docs/sizing.md#how-to-choose) |
| Quotas, credentials and tenants' users | A new page, [Tenants](../../docs/tenants.md) |
| Idle programs; shared memory | `run.md`; `local-memory.md` |
| A full host; copying the folders | `memory.md`; `restoring.md` |

The aim was 35,000 words. What is left is mostly tables of keys, metrics, errors and failures, and warnings about data, so reaching it would have cost facts or whole sentences.
Deleting the internals outright lost too: the journal has the reasons, but its numbers are those of the day, and nothing else states the present ones.

A model did the rewrite. To find lost facts, it listed each old sentence of which under a fifth of the four-word runs survived anywhere, and read that list.

## Checks

The examples moved between pages unchanged, and their test now reads the guide too. In its first ten repeats, the two that ran first timed out together in the README's `run`, which had made 1,537 remote faults in 120 s.
Other racks and builds shared their four cores, and each had waited 144 s for a core with nothing else to run. That was taken for the cause, and not proved. The other eight passed, and so did ten more.
