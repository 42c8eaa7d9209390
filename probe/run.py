#!/usr/bin/python3
"""run.py BIN OUT NODES RATE SECONDS [T:FAULT...]"""
import sys,os,time,subprocess as sp,threading,mmap,struct,json,glob,re,collections,socket,signal,shutil,random
B,OUT,N,RATE,S=sys.argv[1],sys.argv[2],int(sys.argv[3]),float(sys.argv[4]),int(sys.argv[5])
P=int(os.environ.get('PROCS',N*4000//96));D=os.environ['TMPDIR']+'/farm';shutil.rmtree(OUT,ignore_errors=True);os.makedirs(OUT);os.makedirs(D)
if os.environ.get('MEM'): sp.run(['mount','-t','tmpfs','-o','mode=755,size=16g','none',D],check=True)
T0=time.time()
sp.run([B,'up',D,'--nodes',str(N),'--metrics'],check=True,stdout=sp.DEVNULL)
os.environ['TIMELINE']=f"/proc/{os.getpid()}/fd/{os.memfd_create('t')}"
load=['/tmp/st/load','render','--seed',str(time.time_ns()%10**9),'--procs',str(P),*[f'{D}/mnt/{n}' for n in range(N)]]
sp.run(load+['--phase','prepare'],check=True)
tl=mmap.mmap(os.open(os.environ['TIMELINE'],os.O_RDWR),0);word=lambda n:struct.unpack_from('Q',tl,8*n)[0]
pid=lambda n:int(open(f'{D}/run/{n}.pid').read().split()[0])
Z=time.time()+1+P/1500;MZ=time.monotonic()+Z-time.time()
job=sp.Popen(load+['--phase','run+check','--rate',str(RATE),'--seconds',str(S),'--at',str(Z)],stdout=sp.PIPE,text=True)
pf=None
if os.environ.get('PERF'): pf=sp.Popen(['perf','record','-q','-k','mono','-B','-N','-F','299',*(['-g'] if os.environ['PERF']=='g' else []),'-C',','.join(map(str,os.sched_getaffinity(0))),'-o',OUT+'/perf.data','sleep',str(S+Z-time.time())])
PORT=dict(store=7410,master=7411,node=7412);samples=[]
def pages():
    ss={};out={}
    for f in glob.glob(D+'/run/*.ip'):
        n=os.path.basename(f)[:-3]
        try: s=socket.create_connection((open(f).read().strip(),PORT[n.split('-')[0]]),1);s.send(b'GET /metrics HTTP/1.0\r\n\r\n');ss[n]=s
        except Exception: pass
    for n,s in ss.items():
        try: out[n]=s.makefile().read()
        except Exception: pass
    return out
def cores():
    r=[list(map(int,l.split()[1:])) for l in open('/proc/stat') if re.match(r'cpu\d',l) and int(l.split()[0][3:]) in os.sched_getaffinity(0)]
    u,n,s,i,w,q,so,st=[sum(c)/100 for c in zip(*r)][:8];return [u+n+s+q+so,i+w,st]
def sample():
    os.sched_setscheduler(0,os.SCHED_FIFO,os.sched_param(1))
    for t in range(0,S+1,2):
        time.sleep(max(0,Z+t-time.time()));samples.append(dict(t=time.time()-Z,done=word(0),fl=word(1),cores=cores(),pages=pages()))
th=threading.Thread(target=sample);th.start()
for a in sys.argv[6:]:
    t,f=a.split(':');time.sleep(max(0,Z+float(t)-time.time()))
    if f.startswith('hold'): struct.pack_into('Q',tl,32,int((time.time()+float(f[4:]))*1e3));continue
    if f.endswith('host'):
        h=lambda s,n:float((re.search(r'\nglockworks_node_calls_hosted_total (\S+)',s['pages'].get(n,'')) or [0,0])[1])
        v=max((f'node-{n}' for n in range(N)),key=lambda n:h(samples[-1],n)-h(samples[-2],n))
    else: v=dict(store='store',master='master-1',node=f'node-{random.randrange(N)}')[f]
    if v.startswith('node'):
        k=int(v[5:]); struct.pack_into('Q',tl,24+(16 if k>63 else 0),word(3+(2 if k>63 else 0))|1<<k%64)
    print('fault',v,round(time.time()-Z,3));p=pid(v)
    if f.startswith('freeze'): os.kill(p,signal.SIGSTOP);time.sleep(9);os.kill(p,signal.SIGCONT);continue
    os.kill(p,9);time.sleep(2);sp.run([B,'up',D],stdout=sp.DEVNULL);print('up done',round(time.time()-Z,2))
th.join();v=job.communicate()[0];print(v,'setup',Z-T0,'total',time.time()-T0)
open(OUT+'/timeline','wb').write(tl[128:128*(word(0)+1)]);json.dump(dict(Z=Z,MZ=MZ,samples=samples),open(OUT+'/run.json','w'))
shutil.copytree(D+'/log',OUT+'/log');pf and pf.wait()
sp.run([B,'down',D],stdout=sp.DEVNULL)
if os.environ.get('MEM'): sp.run(['umount','-l',D])
