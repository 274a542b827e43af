"""A service has a variable of 2 KiB, such as a certificate. The operator applies its file, and then the tenant applies
the same file with its own key. Nothing may restart. CONTROL=1 has a short variable."""

from harness import CONTROL, Rack, main


def test():
    with Rack("--processors", 1, "--memory", 2, "--storage", 2, "--pipelines", 1) as rack:
        file, key = rack.root / "web.toml", rack.root / "web.key"
        service = '[service.cache]\ncommand = ["sleep", "1000"]\nlocal = "16MiB"\n'
        file.write_text(f'tenant = "web"\n{service}environment = {{ CERT = "{"x" * (10 if CONTROL else 2048)}" }}\n')
        rack("credentials", "--tenant", "web", "--out", key)
        rack("apply", file)
        said = rack("apply", file, env=rack.env | {"FATEWIRE_CREDENTIALS": str(key)})
        return said != "nothing differs", f"the second `apply` says {said!r}"


main(test)
