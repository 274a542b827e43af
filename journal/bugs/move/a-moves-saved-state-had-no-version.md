# A move's saved state had no version

A model reviewer found it, and another model fixed it.

**How it showed.** By reading (R8): a pager from before an upgrade could leave state that its heir could not decode, once the source was gone.

**Cause.** Only the two blades' releases were compared, and a service keeps its pager.

**Fix.** The blade writes its version before the survey, and the pager refuses another before the pause. A pager of 27a980e6 finds no survey, and refuses too. The number is raised by hand.

**Test.** None. It was only read.
