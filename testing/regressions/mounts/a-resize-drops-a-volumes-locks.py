# id: cases-2 at 0ef09670
"""An exclusive lock on a mapped volume outlasts `volume resize` (U77). CONTROL=1 does not resize."""
import sys
import time

from harness import CONTROL, PIPED, Rack, main, need, until

HOLD = "import fcntl,os,time\nf=os.open('a',os.O_RDWR);fcntl.flock(f,fcntl.LOCK_EX);open('held','w').close()\nwhile True: os.pwrite(f,b'a',0);time.sleep(.05)"
TRY = "import fcntl,os\nf=os.open('b',os.O_RDWR)\ntry: fcntl.flock(f,fcntl.LOCK_EX|fcntl.LOCK_NB);print('got')\nexcept BlockingIOError: print('refused')"

def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 2) as rack:
        rack("volume", "create", "data", "--size", "1MiB")
        holder = rack.launch(*rack.argv("run", "--local", "64MiB", "--map", "data:a", "--", sys.executable, "-c", HOLD), cwd=rack.root, **PIPED)
        until("the lock", (rack.root / "held").exists)
        ask = lambda: rack.attempt("run", "--local", "64MiB", "--map", "data:b", "--", sys.executable, "-c", TRY, cwd=rack.root).stdout.strip()
        need(ask() == "refused", "the lock should hold at first")
        if not CONTROL:
            rack("volume", "resize", "data", "--size", "2MiB")
        time.sleep(0.5)
        after = ask()
        return after == "got" and holder.poll() is None, f"the second task: {after}; the holder runs: {holder.poll() is None}"

main(test)
