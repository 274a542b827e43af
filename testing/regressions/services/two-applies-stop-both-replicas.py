"""Two releases of a file with two replicas are applied one shortly after the other. While the first `apply` waits for
`b` to become ready, the second must not stop `a`. CONTROL=1 lets the first end before."""

from harness import CONTROL, PIPED, Rack, main, need, wait

SERVICE = """[service.{0}]\nlocal = "16MiB"\nfate = "svc"\nready = ["test", "-e", "{0}.up"]
environment = {{ RELEASE = "{1}" }}
command = ["sh", "-c", '''trap 'rm {0}.up; [ -e {2}.up ] || touch outage; exit' TERM
touch {0}.$RELEASE; [ {0}$RELEASE != b2 ] || sleep 3; touch {0}.up; while sleep 0.1; do :; done''']\n"""


def test():
    with Rack("--processors", 2, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        rack.spec("[class.svc]\nrestart = true\n")
        for release in 1, 2, 3:
            services = SERVICE.format("a", release, "b") + SERVICE.format("b", release, "a")
            (rack.root / f"{release}.toml").write_text(f'tenant = "web"\n{services}')
        rack("apply", rack.root / "1.toml")
        first = rack.launch(*rack.argv("apply", rack.root / "2.toml"), **PIPED)
        need(wait((rack.root / "b.2").exists), "the second release of b to start")
        if CONTROL:
            first.wait(30)
        rack("apply", rack.root / "3.toml")
        first.wait(30)
        outage = (rack.root / "outage").exists()
        return outage, "one replica was stopped while the other was not ready" if outage else "one replica always served"


main(test)
