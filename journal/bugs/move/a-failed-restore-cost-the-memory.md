# A failed restore cost the memory

It was a known issue (K1), which model testers met again. Another model fixed it.

**How it showed.** Whatever made the heir's restore fail, the service started again with empty memory.

**Cause.** The commit that admitted the heir forgot the bequest, and the heir's end freed the region.

**Fix.** An heir that fails before its pager has the region kills its parked processes, and ends with the bequest. That commit fences it and places the next heir on the source's blade, even a drained one. Only the heir's own word allows this, so a program still never runs twice. It happens once for each move, and not after a cold start. Volumes stay kept for as long as an heir lives.
Keeping the bequest until the heir reports that it runs would also cover a killed heir, but puts another commit into every pause.

**Still open.** A file that is replaced or deleted on the source's own host fails both restores. So does any failure once the heir's pager has begun.

**Test.** `move/a-failed-restore-costs-no-memory`, and one of the controller.
