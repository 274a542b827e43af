"""After a host has been added, `run --detach` must not report a failure for a job that it has started.

Host b, on which the command runs, has no description of the new host's blade. CONTROL=1 runs `up` again on b, which gives it one."""
# id: ops-18 at 27a980e6

from harness import CONTROL, SpreadRack, main, wait

SHARES = {
    "a": 'controllers = ["ctl0"]\nracks.0 = { switches = 2, memory = 2, storage = 2 }',
    "b": "racks.0 = { processors = 1 }",
}
JOBS = 4


def test():
    with SpreadRack(SHARES, later=["c"]) as rack:
        rack("tenant", "user", "default", "root")
        rack.shares["c"] = "racks.0 = { processors = 1 }"
        rack.write_topology()
        rack.up("a", "c", *(["b"] if CONTROL else []))

        def detach(job):
            script = f"touch {rack.root}/ran{job}; exec sleep 600"
            return rack["b"].attempt("run", "--detach", "--local", "16MiB", "--", "sh", "-c", script, cwd="/")

        failed = {job: done for job in range(JOBS) if (done := detach(job)).returncode}
        ran = [done for job, done in failed.items() if wait((rack.root / f"ran{job}").exists, 3)]
        denied = [(it.returncode, it.stderr.strip()) for it in ran if "may have started" not in it.stderr]
        return denied, f"{len(denied)} of {JOBS} commands failed though their jobs ran: {denied[:1]}"


main(test)
