#!/usr/bin/env python3
"""sweep.py BINARY SIZE RATE KNOBS...: one drain for each list of knobs, under one load."""
import importlib.util,sys,os,time,tempfile,struct,array,glob
sp=importlib.util.spec_from_file_location("bf",os.path.dirname(os.path.abspath(__file__))+"/bench-faults.py");bf=importlib.util.module_from_spec(sp);sp.loader.exec_module(bf)
binary,size,rate,*trials=sys.argv[1:]
mono=time.monotonic_ns
import mmap
held=[]
def soak():
    for _ in range(400):
        m=mmap.mmap(-1,64<<20,flags=mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS); m.madvise(14); held.append(m); t=mono()
        for i in range(0,64<<20,4096): m[i]=1
        if mono()-t>50e6: return
    print("never cold")
def snap(pids):
    o={}
    for name,p in pids.items():
        for t in glob.glob(f"/proc/{p}/task/*"):
            try:
                s=open(t+"/stat").read(); c=s[s.index("(")+1:s.rindex(")")]; f=s[s.rindex(")")+2:].split()
                r,w,n=map(int,open(t+"/schedstat").read().split())
                o[t]=(name,c,int(f[36]),r,w,n,int(f[7]))
            except OSError: pass
    return o
with tempfile.TemporaryDirectory(prefix="fatewire-") as d, tempfile.TemporaryDirectory(dir="/dev/shm") as k:
    os.environ.update(KNOBS=k+"/k",SAMPLES=k+"/s"); fd=os.open(k+"/k",os.O_RDWR|os.O_CREAT)
    def knobs(t): os.pwrite(fd,struct.pack("16Q",*(list(map(int,t.split(",")))+[0]*16)[:16]),0)
    knobs(trials[0]); r=bf.Rack(binary,d,int(rate),size,0); r.run("up","--detach","--processors=32","--memory=16"); spans=[]
    try:
        def drains():
            time.sleep(float(os.environ.get("SETTLE",1)))
            for t in trials:
                if 'COLD' in os.environ: soak()
                knobs(t); st=r.status(); b=min((p for p in st["parts"] if p["kind"]=="memory" and p["placed_bytes"]),key=lambda p:p["placed_bytes"])
                pids={p["name"]:p["pid"] for p in st["parts"] if p["kind"]=="memory" or p["role"]=="active"}
                pids["bench"]=[int(x) for x in open(f"/proc/self/task/{os.getpid()}/children").read().split()][-1]
                seen=len(r.events("rebuilt")); a=snap(pids) if "CORES" in os.environ else {}; t0=mono(); time.sleep(.5); t1=mono()
                r.run("drain","--no-wait",b["name"]); time.sleep(.35)
                if a:
                    a=snap(pids);w=time.time();time.sleep(.1);z=snap(pids);w=time.time()-w;rows=[]
                    for key,v in z.items():
                        u=a.get(key,(0,)*7); rows.append((v[2],v[0][3:],v[1],(v[3]-u[3])/1e7/w,(v[4]-u[4])/1e7/w,(v[6]-u[6])))
                    for core in range(32): print(core,"; ".join("%s/%s r%.0f w%.0f f%d"%x[1:] for x in sorted(rows) if x[0]==core and x[3]+x[4]>2))
                while len(r.events("rebuilt"))==seen: time.sleep(.3)
                off=time.time_ns()-mono(); s,e=(r.events(x)[-1]["unix_ns"]-off for x in("rebuilding","rebuilt"))
                spans.append((t,b["placed_bytes"]/2**30,t0,t1,s,e)); time.sleep(2)
        r.under_load(0,drains)
    finally: r.run("down")
    a=array.array("Q"); a.frombytes(open(k+"/s","rb").read()); rows=list(zip(a[::3],a[1::3],a[2::3]))
    share=(max(a[2::3])+32)//32
    def pc(v,qs): v=sorted(v) or [0]; return "/".join(str(v[int(len(v)*x)]//1000) for x in qs)
    def q(s,e,parts=False):
        v=[(l,p//share) for t,l,p in rows if s<=t<e]; ok=[x for x in v if x[0]<20e6]; by=[sorted(l for l,c in ok if c==i) or [0] for i in range(32)]; by.sort(key=lambda v:v[len(v)//2])
        return pc((l for l,_ in ok),(.5,.9,.99))+(" (%.1f%% long)"%(100-100*len(ok)/len(v)) if len(ok)<len(v) else "")+(" copy "+pc(sum(by[28:],[]),(.5,.9,.99))+" rest "+pc(sum(by[:28],[]),(.5,.9,.99)) if parts else "")
    for t,g,t0,t1,s,e in spans: print(t,"%.1fG %.2f"%(g,g/(e-s)*1e9),q(t0,t1),">",q(s,e,True))
