#!/usr/bin/env python3
"""A trial's tool. sweep.py BINARY JOBS TENANTS PERCENT once|loop[+paced] SECONDS VARIANT..., each as A=1,B=2 or `caps`."""
import importlib, os, sys, tempfile, time, itertools, statistics
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, str(Path(__file__).resolve().parent))
b = importlib.import_module("bench-tenants")
from argparse import Namespace
binary, jobs, count, percent, mode, seconds, *variants = sys.argv[1:]
began = time.time()
names = b.GROUPS.get(jobs) or jobs.split(",")
b.packages.install([it.split("-")[0] for it in names] + ["memcached"])
with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(8) as threads:
    made = list(threads.map(lambda name: b.prepare(name, Namespace(scale=0.25), Path(scratch)), names))
    kinds = list(map(b.Tenant, names, made, threads.map(lambda job: b.NATIVE.run(job, period=0.02), made)))
    tenants = [kinds[i % len(kinds)] for i in range(int(count))]
    paced = b.PacedCache(Path(scratch), 0.25) if "paced" in mode else None
    paced_mib = b.cap_mib(b.NATIVE.run(paced.server.job(), period=0.02), 75) if paced else 0
    host = b.Crowd(tenants, b.attempt, "loop" in mode, False, os.sched_getaffinity(0), paced)
    native = host.play(b.NATIVE, [0] * len(tenants), 900, paced_mib)
    caps = [b.cap_mib(it.alone, int(percent)) for it in tenants]
    print(f"# {jobs} {count} {percent} {mode} native {statistics.geometric_mean(native.seconds()):.1f} {native.paced.get('p99_us', 0) / 1e3:.0f}", flush=True)
    import random; skip = int(os.environ.get("SKIP", 0)); variants = variants[skip:] + variants[:skip]
    for variant in itertools.cycle(variants) if int(seconds) else variants:
        if int(seconds) and time.time() - began > int(seconds):
            break
        knobs = {f"K_{k}": v for k, v in (it.split("=") for it in variant.split(",") if "=" in it)}
        os.environ.update(knobs)
        pool = None if variant == "caps" else b.systems.Pool(sum(caps) + paced_mib, 40)
        with b.systems.rack("x", Path(binary), "default", pool) as system:
            played = host.play(system, caps, 130, paced_mib)
        for k in knobs:
            del os.environ[k]
        if played.mishaps:
            print(variant, played.mishaps, flush=True)
            continue
        f = host.figures(played, [native, native])
        print(f"{variant} {f['x']:.2f} w{f['worst_x']:.1f} c{f['cpu_x']:.1f} {f['remote_k']:.0f}k", "/".join(f"{f[n + '_x']:.1f}" for n in names), f"p{f.get('paced_p99_ms', f['p99_ms']):.0f}", flush=True)
