# id: pager-8 at 0ef09670
# variants: MODE=guard
"""An `mremap` that moves and grows locked memory never returns, if that memory had no access when it was locked. With MODE=guard,
it once had a guard page instead. CONTROL=1 leaves out either."""

from harness import MODE
from scene import play

play("grow-locked-guard" if MODE == "guard" else "grow-locked", 25)
