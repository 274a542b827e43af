"""A process maps small pieces, and installs and removes guards on each. It must get an evictor, and go on at its cap.
CONTROL=1 installs no guards."""
# id: paged-5 at 27a980e6

from compare import compare

compare("pieces")
