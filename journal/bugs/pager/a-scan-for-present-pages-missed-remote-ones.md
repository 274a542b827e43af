# A scan for present pages missed remote ones

Id: report-15. A model tester found it, with Wasmtime 41's pool.

An allocator cleared the pages that `PAGEMAP_SCAN` called written and present, and gave the others to its next user as they were. We had reasoned that a scan which asks for present pages
means to skip swap. It does, but its author has no swap, and so is right natively.

A scan now fetches its range unless it looks at swap wherever it looks at presence. So a program that scans only to learn what is resident brings all of that range in, whatever its cap.
`mincore` and reads of `pagemap` still answer as for swap.

**Tests.** `report/a-scan-for-present-pages-leaves-old-data.py`, and a unit test of `Query`.
