# variants: MODE=late FATEWIRE_GATE=off
"""Any user may move a process's arguments with `PR_SET_MM_MAP`, as LXC does to set its title. `cmdline` must show them however cold
their page is, also in a child, and if the process was already paged at the call (MODE=late). CONTROL=1 leaves that page warm."""

from rare_calls import compare

compare("title")
