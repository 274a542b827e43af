# A refused discard zeroes remote pages

A model tester found this from an earlier one's lead.

`process_madvise` with `MADV_DONTNEED` fails with `EINVAL`, before it looks at any page, if it names another process or has bad flags or lengths. Under `run`, 1,023 of the caller's own 1,024 pages
then read as zeros if the last was locked. It showed every time, traced and untraced.

`Discard::finish` took every `EINVAL` for a discard that stopped at the first mapping which would refuse it, and dropped the remote pages before that. Such calls are now recognised at their entry, and not followed.

The same guess erred the other way. `first_refusal` counted a sealed, read-only mapping of a file as refusing, which Linux 7.3 does not. If a later mapping did refuse, the remote pages between
the two kept their contents. It now passes over those, which `paged/a-discard-passes-a-sealed-file.py` tests.

**Test.** `paged/a-refused-discard-zeroes-remote-pages.py`.
