#!/usr/bin/env python3
# id: tracer-18
"""A program that is started with SIGPIPE ignored, as systemd starts services, gets the default action under `run`.
With CONTROL=1 the signal is SIGUSR1."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    name = "USR1" if CONTROL else "PIPE"
    with PagingRack() as rack:
        rack.wrapper = ["sh", "-c", f'trap "" {name}; exec "$@"', "sh"]
        status, output = finish(rack.run("64MiB", "sh", "-c", f"kill -{name} $$; echo alive"), 30)
        if status in (123, 125):
            raise SetUpFailed(output)
        return output != "alive", f"status {status}"


main(test)
