"""x.py BINARY STATEFILE COUNT PLAN: runs the next COUNT nights of the plan."""
import sys,os,json,subprocess,time,glob,collections,threading
binary,state,count,plan=sys.argv[1:5]
R='--state mix --visit money --total-rows 2000000 --clerks 6000 --errands 50 --seconds 5'
K={'R':R,'L':'--state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 15','C':'--state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 20 --crash-every 7 --seed 12',
 'N':'--state mix --visit money --total-rows 4000000 --seconds 6','P':'--state 4KiB --seconds 5','M':'--state mix --seconds 5',
 'P16':'--state 4KiB --seconds 5 --nodes 16','M16':'--state mix --seconds 5 --nodes 16','R16':R+' --nodes 16',
 'Q':'--state 4KiB --seconds 5 --rate 40000','Q2':'--state 4KiB --seconds 5 --rate 15000'}
lines=[l.split() for l in open(plan) if l.strip()]
at=int(open(state).read()) if os.path.exists(state) else 0
open(state,'w').write(str(at+int(count)))
def children(pid):
    r=[]
    for f in glob.glob('/proc/[0-9]*/stat'):
        try:
            if open(f).read().rsplit(')',1)[1].split()[1]==str(pid): r.append(f.split('/')[2])
        except Exception: pass
    return sorted(r,key=int)
def snap(pid):
    t={}
    kids=children(pid)
    for k in kids:
        for d in glob.glob(f'/proc/{k}/task/*'):
            try: t[d]=(open(d+'/comm').read().strip()[:4],k,*map(int,open(d+'/schedstat').read().split()))
            except Exception: pass
    return time.time(),list(map(int,open('/proc/stat').readline().split()[1:9])),t
for l in lines[at:at+int(count)]:
    if time.time()-os.stat('/tmp/began').st_mtime>610: break
    if l[0]=='-': continue
    open('/tmp/diag','w')
    env=dict(os.environ);args=K[l[0]].split();conf=[];b=binary
    for w in l[1:]:
        if w.startswith('--'): 
            n=w.split('=')[0]
            if n in args: i=args.index(n);del args[i:i+2]
            args.append(w)
        elif ':' in w: conf.append(w.replace('dec:','dirty_decay_ms:'))
        elif w.startswith('@'): b=w[1:]
        else: k,v=w.split('=');env['X_'+k]=v
    if conf: env['_RJEM_MALLOC_CONF']=','.join(conf)
    p=subprocess.Popen(['timeout','100',b,'night','--places','600','--json',*([] if l[0]=='C' else ['--seed','5']),*args],env=env,stdout=subprocess.PIPE,stderr=subprocess.DEVNULL)
    out=[];th=threading.Thread(target=lambda:out.append(p.stdout.read()));th.start();S=[]
    while p.poll() is None:
        time.sleep(.5)
        try: S.append(snap(children(p.pid)[0]))
        except Exception: pass
    th.join()
    try:
        j=json.loads(out[0]);S=[s for s in S if s[2]]
        print(' '.join(l).replace('../',''),f"|{j['hops_per_second']/1e3:.1f}k {j['per_hop']['cpu_us']:.0f}us",end=' ')
        # the busiest 3 s of workers
        def work(a,b): return sum(v[2]-a[2].get(d,(0,0,0))[2] for d,v in b[2].items() if v[0] in('work','node'))/(b[0]-a[0])
        a,b=max(zip(S,S[6:]),key=lambda ab:work(*ab));dt=b[0]-a[0];c=[y-x for x,y in zip(a[1],b[1])]
        run=collections.Counter();wait=collections.Counter();node=collections.Counter();sw=0
        for d,v in b[2].items():
            o=a[2].get(d,(0,0,0,0,0));run[v[0]]+=(v[2]-o[2])/1e9/dt;wait[v[0]]+=(v[3]-o[3])/1e9/dt;sw+=(v[4]-o[4])/dt
            if v[0]=='work': node[v[1]]+=(v[2]-o[2])/1e9/dt
        ct=j.get('clerk_times') or []
        cl='/'.join(f"{ct[k]['p99_ms']:.0f}" for k in('reads_at_busiest','writes_at_busiest')) if ct else ''
        h=j['hop_times'][0]
        print(f"id{100*(c[3]+c[4])/sum(c):.0f} st{100*c[7]/sum(c):.0f} h{h['p50_ms']:.1f}/{h['p99_ms']:.0f} c{cl} m{sum(j['peak_memory_bytes'])>>20} sw{sw/1e3:.0f} t{sum(v[0]=='work' for v in b[2].values())}",
          ' '.join(f"{k[:3]}{run[k]:.1f}/{wait[k]:.1f}" for k,_ in run.most_common(4)),'/'.join(f'{v:.1f}' for v in list(node.values())[:3]),f"V{j['violations']+j['failures']}"*bool(j['violations']+j['failures']),flush=True)
        if j['crashes']: print([round(x/1e3) for x in j['hops_by_second']],[(round(c['at_seconds']),c['nodes'][0],round(c['stall_seconds'],1)) for c in j['crashes']])
        if os.environ.get('KEEP'): open(os.environ['KEEP'],'wb').write(out[0])
    except Exception as e: print(' '.join(l),'ERR',repr(e)[:60],flush=True)
    if l[0]=='C':
        D=[x.split() for x in open('/tmp/diag')];st=[x for x in D if x[1]=='S'][3:]
        if st:
            t0=float(st[0][0])-8;print('starts',[(round(float(x[0])-t0),x[2],x[3]) for x in st])
            rows=collections.defaultdict(lambda:['-']*3)
            for x in D:
                if x[1]=='D' and 0<=float(x[0])-t0<32: rows[int(float(x[0])-t0)][int(x[2])]=x[3].replace('r0','').replace('s0','').replace('m0','')
            print(';'.join(f"{t} {' '.join(r)}" for t,r in sorted(rows.items()))[:1350])
