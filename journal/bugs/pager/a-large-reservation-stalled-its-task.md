# A large reservation stalled its task

Ids: pager-6. Found by a model tester at 0ef09670.

A small process stalled for a second for each reserved TiB when it became paged, and so for 109 s under ThreadSanitizer. The pager read `pagemap` for every page.

It now asks `PAGEMAP_SCAN` for the pages that exist.

Test: pager-6.
