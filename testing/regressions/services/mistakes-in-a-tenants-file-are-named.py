"""`apply --dry-run` must take an ordinary file, or name its mistake. CONTROL=1 gives a sound file each time."""

from harness import CONTROL, Rack, main

FILE = 'tenant = "web"\n[service.pages]\ncommand = ["sleep", "600"]\nlocal = "16MiB"\nready = ["true"]\n'


def test():
    with Rack("--processors", 1, "--memory", 2, "--pipelines", 1) as rack:
        path, unnamed = rack.root / "web.toml", []
        for what, text, words in [
            ("an empty tenant", FILE.replace('"web"', '""'), "tenant"),
            ("a tenant with a space", FILE.replace('"web"', '"my team"'), "tenant"),
            ("a check that does not exist", FILE.replace("true", "no-such-check"), "no-such-check"),
            ("a hook that does not exist", FILE + 'before_stop = ["no-such-hook"]\n', "no-such-hook"),
            ("an unknown rival", FILE + 'apart = ["nobody"]\n', "no other service"),
            ("a no-break space", FILE.replace("tenant ", "tenant\N{NO-BREAK SPACE}"), "space"),
            ("a Markdown fence", f"```toml\n{FILE}```\n", "fence"),
            ("a pipe", FILE, "stdin"),
        ]:
            path.write_text(FILE if CONTROL else text)
            is_piped = what == "a pipe" and not CONTROL
            done = rack.attempt("apply", "--dry-run", "/dev/stdin" if is_piped else path, input=text)
            if not (done.returncode == 0 and (CONTROL or is_piped) or done.returncode and words in done.stderr):
                unnamed.append(f"{what}: {(done.stderr.splitlines() or ['accepted'])[0]}")
        return unnamed, "; ".join(unnamed) or "each was taken or explained"


main(test)
