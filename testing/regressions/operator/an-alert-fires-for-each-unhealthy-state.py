#!/usr/bin/env python3
"""Puts a rack into one state after another, and has `promtool` hold the shipped rules against its real metrics."""

import json
import os
import re
import signal
import subprocess
import urllib.request
from pathlib import Path

from harness import PagingRack, eventually, expect, main

RULES = Path(__file__).resolve().parents[3] / "packaging/alerts.yml"


def scrape(url):
    """The samples of one replica, with the labels that Prometheus would add."""
    own = f'job="fatewire",instance="{url}"'
    try:
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30).read().decode()
    except OSError:
        return {f"up{{{own}}}": 0}
    samples = re.findall(r"^(\w+)\{(.*)\} (\S+)$", text, re.MULTILINE)
    return {f"up{{{own}}}": 1} | {f"{name}{{{labels},{own}}}": value for name, labels, value in samples}


def scene(rack):
    def must(*words):
        done = rack.fw(*words, check=False)
        expect(f"{words} ({done.stderr})", done.returncode, 0)
        return done.stdout

    def complaint(alerts):
        """What `promtool` says if the present samples last ten minutes, and not just these alerts fire."""
        series = [{"series": name, "values": f"{value}+0x10"} for url in urls for name, value in scrape(url).items()]
        firing = [{"labels": f'{{alertname="Fatewire{name}"}}', "value": 1} for name in alerts]
        query = {
            "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "10m",
            "exp_samples": firing,
        }
        plan = Path(rack.root, "plan.yml")
        plan.write_text(
            json.dumps(
                {
                    "rule_files": [str(RULES)],
                    "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}],
                }
            )
        )
        done = subprocess.run(["promtool", "test", "rules", plan], capture_output=True, text=True, check=False)
        return done.stdout + done.stderr if done.returncode else None

    def expect_alerts(state, *alerts):
        eventually(f"promtool, {state}", lambda: complaint(alerts), None)

    def kill(kind, count=None):
        parts = [
            it for it in json.loads(must("status", "--json"))["parts"] if it["kind"] == kind and it["state"] == "live"
        ]
        for part in parts[:count]:
            os.kill(part["pid"], signal.SIGKILL)
        return [part["name"] for part in parts[:count]]

    urls = json.loads(must("page", "--json"))["all_metrics"]
    expect("the replicas to scrape", len(urls), 3)
    replicas = [it["pid"] for it in json.loads(must("status", "--json"))["parts"] if it["kind"] == "controller"]
    expect_alerts("on a healthy rack")
    [blade] = kill("memory", 1)
    expect_alerts("with a dead blade", "RackDegraded")
    must("start", blade)
    must("region", "create", "bare", "--size", "1MiB", "--fate", "unmirrored", "--on", blade)
    must("declare-dead", blade)
    expect_alerts("with a lost region", "RackFailing")
    must("region", "delete", "bare")
    expect_alerts("once that is deleted")

    must("fate", "apply", str(RULES.parents[1] / "examples/cache.toml"))
    must("run", "--detach", "--name", "web", "--fate", "cache", "--local", "8MiB", "--", "sleep", "1000")
    kill("processor")
    expect_alerts("with a service that cannot run", "RackFailing", "NoProcessors")
    must("stop", "web")
    os.kill(replicas[0], signal.SIGKILL)
    expect_alerts("without a replica", "NoProcessors", "ReplicaDown", "RackDegraded")
    os.kill(replicas[1], signal.SIGKILL)
    eventually(
        "an alert for no majority",
        lambda: any(
            complaint(["NoMajority", "NoProcessors", "ReplicaDown", *more]) is None
            for more in ([], ["RackDegraded"], ["RackFailing"])
        ),
    )
    os.kill(replicas[2], signal.SIGKILL)
    expect_alerts("without any replica", "Unobserved", "ReplicaDown")


def test():
    with PagingRack() as rack:
        scene(rack)
    return False, "each state had its alerts"


main(test)
