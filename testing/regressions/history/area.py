"""Leases, verdicts and takeovers: racks whose faults are played by `inject`, or on the links between their hosts."""

import json
import os
import signal

from harness import Rack, SpreadRack, sh


class FaultyRack(Rack):
    # `inject` undoes its faults when it is terminated.
    last_signal = signal.SIGTERM
    grace, stop_timeout = "3s", 60

    def spec(self, text, check=True):
        return super().spec("version = 1\n" + text, check)


class LimitedRack(FaultyRack):
    """Its parts inherit the limits that the command `wrapper` sets. `owner` is the user that it changes to, if any."""

    def __init__(self, *shape, wrapper, owner=None):
        super().__init__(*shape)
        self.wrapper = wrapper
        if owner:
            os.chown(self.root, owner, owner)

    def up(self, *shape):
        sh(*self.wrapper, *self.argv("up", "--detach", *shape), env=self.env, cwd="/", timeout=None)


class Hosts(SpreadRack, FaultyRack):
    """`shares` has each host's part of rack 0, and `controllers` its replicas."""

    def __init__(self, shares, controllers, home, spares=()):
        lines = {
            host: f"racks.0 = {{ {share} }}\ncontrollers = {json.dumps(controllers.get(host, []))}"
            for host, share in shares.items()
        }
        super().__init__(lines, "pipelines = 3", later=spares, home=home)

    def hold_up(self, source, to, ports):
        """Drops what `source` sends from these ports. Its probes of the path go too, or the links would be replaced."""
        self.drop(source, to, f"tcp sport {{ {', '.join(ports)} }} drop")
        self.drop(source, to, f"meta l4proto tcp @ih,0,32 0x{b'????'.hex()} drop")


def told(rack, *kinds):
    """The causes of the events of these kinds."""
    return [event["cause"] for event in rack.events() if event["event"] in kinds]
