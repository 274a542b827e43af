# Former guard pages stayed unmapped

Ids: paged-5 and paged-6. A model tester found them.

Guard pages left the table's mappings for good, since their removal was not followed. Such pages were still paged, but were not fetched for `PAGEMAP_SCAN`, `/proc/PID/mem` or a futex,
and did not count towards starting an evictor. Two earlier fixes had each taught one caller about that.

The table now keeps its guards, and `MADV_GUARD_REMOVE` puts them back among its mappings. That call now stops, which costs tens of microseconds, as installing guards does.

**Tests.** `paged/former-guard-pages-give-wrong-answers.py` and `paged/former-guard-pages-hang-their-process.py`.
