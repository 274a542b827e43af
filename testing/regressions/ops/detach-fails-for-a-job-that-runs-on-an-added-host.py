"""After a host has been added, `run --detach` must not report a failure for a job that it has started.

Promises: `run --detach` prints the task's name once the program has started, and gives 125 if it cannot start or says that it may
have (docs/services.md). To add a host, `up` is run again only "on the hosts that changed and on those with controller replicas"
(docs/cluster.md).

Host c is added so. On host b, which has neither changed nor a replica, `run --detach` exits with 125 and "there is no part
named c-r0-proc0" whenever the rack picks the new blade. The job runs all the same, so a caller that tries again runs it twice.
`apply` stops halfway with the same words.

Cause (read): `await_first_attempt` looks the blade up in this host's description (crates/fatewire/src/tasks/detach.rs,
`config.part(&processor)?`), after the service has been committed.

CONTROL=1 also runs `up` again on b."""
# id: ops-18 at 27a980e6
# expected to fail: `run --detach` exits with 125, though the job runs.
# loss: wrong answer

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
