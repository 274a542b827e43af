# variants: MODE=many
"""A service fills a tmpfs. It must be ended before the kernel kills a memory blade, and a service that only logs there must run on.

It writes one file, or with MODE=many a new one for each MiB. CONTROL=1 has it stop at 100 MiB."""

from harness import MODE, main, own_mounts
from tmpfs_host import fill

NAME = "{number}" if MODE == "many" else "one"

own_mounts()
main(lambda: fill(f'with open(f"files/{NAME}", "ab", 0) as file: file.write(bytes(1 << 20)); time.sleep(pause)'))
