"""A service fills a tmpfs, and closes each file before it sleeps. CONTROL=1 has it stop at 100 MiB."""

from harness import main, own_mounts
from tmpfs_host import fill

own_mounts()
main(lambda: fill('open(f"files/{number}", "wb", 0).write(bytes(1 << 20)); time.sleep(pause)'))
