#!/usr/bin/env python3
"""Runs `bench-tenants.py crowd` with each of the settings in VARIANTS in turn, such as `base NICE=10,HOME=0 BIN=path`."""
import contextlib, importlib, os, sys, time
began = time.time()
from pathlib import Path
sys.path.insert(0, str(Path(__file__).parent))
bench = importlib.import_module("bench-tenants")

@contextlib.contextmanager
def variant(name, args, pool):
    settings = {f"FWX_{k}": v for k, _, v in (it.partition("=") for it in name.split(","))}
    os.environ.update(settings)
    with bench.systems.rack(name, Path(settings.get("FWX_BIN", args.fatewire)), "default", pool) as system:
        yield system
    for key in settings:
        del os.environ[key]

bench.each_rival = lambda args, pool=None, folder=None: (variant(it, args, pool) for it in os.environ["VARIANTS"].split() if time.time() - began < float(os.environ.get("DEADLINE", 1e9)))
figures = bench.Crowd.figures
def brief(self, played, natives):
    skip = "worst_kind_x native_p99_ms native_s half_s nine_tenths_s cpu_us local_peak_MiB native_paced_p99_ms".split()
    all = figures(self, played, natives) | {"ft_s": played.total(lambda run: run.summary.get("first_touch_stall_seconds", 0)), "rm_s": played.total(lambda run: run.summary.get("remote_stall_seconds", 0))}
    return {k.removesuffix("_x")[:8]: v for k, v in all.items() if k not in skip and "peak" not in k}
bench.Crowd.figures = brief
bench.main()
