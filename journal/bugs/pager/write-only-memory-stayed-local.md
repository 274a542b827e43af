# Write-only memory stayed local

Id: pager-14. Found by a model tester at 0ef09670.

64 MiB with `PROT_WRITE` alone stayed local under a cap of 8. A move needs a staging buffer with the same protection, and a remap refuses whatever is writable.

A run that the remap refuses is now moved into a write-only buffer.

Test: pager-14.
