# id: library-16 at 0ef09670
"""A handover of under 5 s is not silence, and a takeover kills no task.

strace makes a processor blade's `exec` take 2.5 s, as a slow disk would. The active switch is killed 0.5 s into that.
CONTROL=1 leaves the switch alone."""

import time

from harness import CONTROL, PIPED, Rack, main, need, say, tracer_of, until


def test():
    with Rack("--processors", 2, "--memory", 2, "--pipelines", 2) as rack:
        rack("run", "--detach", "--name", "job", "--local", "16MiB", "--on", "r0-proc0", "--", "sleep", 1000)
        pid, active, trace = rack.pid("r0-proc0"), rack.part("active")["name"], rack.root / "trace"
        slow = "-e", "trace=execve,execveat", "-e", "inject=execve,execveat:delay_enter=2500000:when=1", "-e", "signal=none"
        rack.launch("strace", "-q", "-o", trace, *slow, "-p", pid)
        until("strace", lambda: tracer_of(pid))
        restart = rack.launch(*rack.argv("restart", "r0-proc0"), **PIPED)
        until("the exec", lambda: "exec" in trace.read_text(), 5)
        time.sleep(0.5)
        need(restart.poll() is None, "the handover was not slowed")
        if not CONTROL:
            rack.kill(active)
        say("restart ->", restart.communicate(timeout=60)[0].strip(), restart.returncode)
        job = rack.task("job")
        return job["state"] != "running", f"the task is {job['state']}: {job.get('cause')}"


main(test)
