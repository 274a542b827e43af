"""sweep.py BINARY SPEC...; a SPEC is pipelines/bladecores/clients/depth[,KNOB=V...]"""
import importlib.util, json, os, subprocess, sys, tempfile, time
from pathlib import Path
spec = importlib.util.spec_from_file_location("bh", Path(__file__).with_name("bench-hosts.py")); bh = importlib.util.module_from_spec(spec); spec.loader.exec_module(bh)
def busy():
    return {int(r[0][3:]): sum(map(int, r[1:4] + r[6:8])) for r in map(str.split, Path("/proc/stat").read_text().splitlines()) if r[0][:3] == "cpu" and r[0] != "cpu"}
def sent(host):
    return int(bh.run(bh.inside(host, "cat", "/proc/net/dev")).split("wire:")[1].split()[8])
base = dict(os.environ)
for text in sys.argv[2:]:
    shape, *knobs = text.split(","); knobs = dict(k.split("=") for k in knobs)
    p, b, c, d = map(int, shape.split("/"))
    os.environ.clear(); os.environ.update(base | knobs)
    hosts = bh.hosts(p, b) if len(os.sched_getaffinity(0)) > 4 else None
    try:
      with tempfile.TemporaryDirectory() as tmp, bh.namespaces.started(os.path.abspath(sys.argv[1]), hosts or bh.hosts(1, 1), "proc", None, p) as rack:
        prog = Path(tmp) / "miss_time"
        bench = bh.Bench(rack, int(knobs.get("MTU", 1500)), prog, "Z" in knobs)
        if "WIDE" in knobs:
            bh.run(["cc", "-O2", "-pthread", str(Path(__file__).parents[1] / "tenancy/programs/miss_time.c"), "-o", str(prog)])
            t = time.time()
            subprocess.run(bench.command(bench.cores, "run", "--local=1GiB", "--", str(prog), str(6144 // c), "15000", str(c)), cwd=tmp, check=True, capture_output=True)
            f = json.loads((Path(tmp) / "figures").read_text())
            print(text, f"{time.time() - t:.1f}s mean {f['mean_us']:.0f} p99 {f['p99_us']:.0f}", flush=True); continue
        words = ["--compressible"] * ("Z" in knobs or "C" in knobs) + [f"--rate={knobs['R']}000"] * ("R" in knobs) if "R" in knobs else ["--compressible"] * ("Z" in knobs or "C" in knobs)
        load = subprocess.Popen(bench.command(bench.cores, "bench", "pages", f"--size={100 * p}MiB", f"--clients={c}", f"--depth={d}", "--json", "--seconds=1500ms", *words), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        load.stderr.readline(); time.sleep(0.6); s0 = sent("switch"); b0 = busy(); t = time.time(); time.sleep(1); b1 = busy(); t = time.time() - t; s1 = sent("switch")
        r = json.loads(load.communicate()[0]); assert r["wrong"] == r["errors"] == 0
        use = "/".join(str(round(sum(b1[k] - b0[k] for k in h.cores) / t / len(h.cores))) for h in rack.hosts.values())
        print(text, r["ops_per_s"] // 1000, f"{r['p99_us'] / 1000:.1f}", use, *[f"{(s1 - s0) / t / r['ops_per_s']:.0f}B"] * ("Z" in knobs or "C" in knobs), flush=True)
    except Exception as e:
        print(text, "ERR", repr(e)[:80], flush=True)
