# A takeover tainted a region that was not taintable (fate-9)

Found by a model tester, and fixed by a model.

**How it showed.** `taintable` was turned off, and a writer crashed harmlessly. The next takeover tainted the region.

**Cause.** The region's copies still kept marks, and only a clean end cleared them.

**Fix.** A failure clears the marks of the mappings that it cannot taint, in the same commit.

**Left.** A mark that an earlier release has left still taints once. A region that becomes taintable after it was made keeps no marks.

**Tests.** `deaths/a-takeover-taints-a-region-that-is-not-taintable.py`.
