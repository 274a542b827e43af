"""What the core-* scripts add to common."""

import os
import time

import nbd
from common import *


class CoreHosts(Hosts):
    def ns(self, host):
        return f"tcore{os.getpid()}-{host}"


def connect(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def timed(call):
    """Returns the seconds that an NBD call took, and its error or None."""
    began = time.monotonic()
    try:
        call()
        return time.monotonic() - began, None
    except nbd.Error as error:
        return time.monotonic() - began, error.string


def told(rack, *kinds):
    return [e["cause"] for e in rack.events() if e["event"] in kinds]
