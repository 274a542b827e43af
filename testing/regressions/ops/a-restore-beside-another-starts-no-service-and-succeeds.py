"""A `restore` that exits with 0 must have started the backup's services, also beside a restore of another backup.

CONTROL=1 runs the two commands one after the other."""
# id: ops-2 at 27a980e6


from harness import CONTROL, PIPED, Rack, main, say, wait

SHAPE = "--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1
SERVICES = {"shop": 12, "blog": 1}


def test():
    with Rack(*SHAPE) as old, Rack(*SHAPE) as new:
        for (tenant, count), user in zip(SERVICES.items(), ("nobody", "daemon")):
            old("tenant", "user", tenant, user)
            old("volume", "create", "data", "--size", "8MiB", "--tenant", tenant)
            for nth in range(count):
                old("run", "--detach", "--tenant", tenant, "--name", f"s{nth}", "--local", "16MiB", "--", "sleep", 600, cwd="/")
        old("backup", old.root / "monday")
        old("backup", old.root / "tuesday")
        old("down")

        def running(tenant):
            return [it["name"] for it in new.rows("tasks") if it["tenant"] == tenant and it["state"] == "running"]

        def start(folder, tenant):
            return new.launch(*new.argv("restore", old.root / folder, "--only", tenant), **PIPED)

        for _ in range(5):
            commands = {"shop": start("monday", "shop")}
            if CONTROL:
                commands["shop"].wait(60)
            wait(lambda commands=commands: running("shop") or commands["shop"].poll() is not None, 30, 0.001)
            commands["blog"] = start("tuesday", "blog")
            outputs = {tenant: it.communicate(timeout=90)[0].strip() for tenant, it in commands.items()}
            for tenant, count in SERVICES.items():
                say(tenant, "exits with", commands[tenant].returncode, outputs[tenant])
                if commands[tenant].returncode == 0 and not wait(lambda tenant=tenant, count=count: len(running(tenant)) == count, 5):
                    line = new("status").splitlines()[0]
                    return True, f"restore exited with 0, and only {len(running(tenant))} of {count} services run; {line}"
            for tenant in SERVICES:
                for name in running(tenant):
                    new("stop", "--tenant", tenant, name)
        return False, "each restore that succeeded has started all its services"


main(test)
