import json,os,subprocess,sys,tempfile,glob,collections
def stat(): 
    cs=os.sched_getaffinity(0); r=[list(map(int,l.split()[1:])) for l in open('/proc/stat') if l.startswith('cpu') and l[3]!=' ' and int(l.split()[0][3:]) in cs]
    return [sum(c) for c in zip(*r)]
import time
for v in sys.argv[2:]:
    env=dict(os.environ); extra=[]; comp=['--clerks',os.environ.get('CL','6000'),'--errands','50']; b=sys.argv[1]; visit=['--visit','money']
    for p in v.split(','):
        if p.startswith('--'): extra+=p.split('=')
        elif p=='alone': comp=[]
        elif p=='plain': visit=['--state','4KiB']
        elif p=='base': b=os.environ['BASE']
        elif '=' in p: k,x=p.split('='); env[k]=x
    with tempfile.TemporaryDirectory() as d:
        env['PROBE']=d
        with open(d+'/out','w') as o, open(d+'/err','w') as e:
            p=subprocess.Popen([b,'night','--places',os.environ.get('PL','600'),'--seconds',os.environ.get('S','4'),'--json']+visit+comp+extra,env=env,stdout=o,stderr=e)
            ss=[]
            while p.poll() is None:
                time.sleep(.1)
                if os.path.exists(d+'/on'): ss.append(stat())
        try: j=json.load(open(d+'/out'))
        except Exception: print(v,'FAILED',open(d+'/err').read()[-200:]); continue
        s=f"{v}: {j['hops_per_second']/1e3:.1f}k {j['per_hop']['cpu_us']:.0f}+{j['client_cpu_us_per_hop']:.0f}us v{j['violations']}"
        if len(ss)>36: x=[b-a for a,b in zip(ss[8],ss[36])]; s+=f" idle{100*(x[3]+x[4])//sum(x)} st{100*x[7]//sum(x)}"
        f=lambda n,t: f" {n}{t['p50_ms']:.0f}/{t['p99_ms']:.0f}"
        s+=f('hop',j['hop_times'][0])
        if comp:
            c=j['clerk_times']; s+=f('r',c['reads'])+f('w',c['writes'])+f('R',c['reads_at_busiest'])+f('W',c['writes_at_busiest'])+f('E',j['errand_times'])+' |'
        a=collections.defaultdict(list)
        for g in glob.glob(d+'/*.json'):
            for k,x in json.load(open(g)).items(): a[k].append(sorted(x))
        for k,xs in sorted(a.items()):
            x=max(xs,key=lambda x:sum(x)/len(x)); s+=f" {k}{sum(x)/len(x)/1e3:.1f}/{x[len(x)*99//100]/1e3:.0f}"+(f"/{x[-1]/1e3:.0f}" if k in('round','batch') else '')
        print(s,flush=True)
