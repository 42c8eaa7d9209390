#!/usr/bin/python3
"""rd.py OUT [a-b ...] windows (even seconds)"""
import sys,json,struct,re,collections as C,os,subprocess as sp
O=sys.argv[1];r=json.load(open(O+'/run.json'));Z=r['Z'];S=r['samples']
T=list(struct.iter_unpack('16d',open(O+'/timeline','rb').read()))
print('t rate flight busy idle steal ms/task | search read mmap append publish review | max err')
for a,b in zip(S,S[1:]):
    d=b['t']-a['t'];n=max(1,b['done']-a['done']);c=[y-x for x,y in zip(a['cores'],b['cores'])];e=[t for t in T if a['t']<=t[2]-Z<b['t']]
    print(f"{b['t']:3.0f} {n/d:5.0f} {b['fl']:5} {c[0]/d:5.1f} {c[1]/d:4.1f} {c[2]/d:4.1f} {c[0]/n*1e3:6.1f} |",*(f"{sum(t[8+i] for t in e)/max(1,len(e))*1e3:6.0f}" for i in range(1,7)),f"| {max([t[2]-t[0] for t in e],default=0):.2f}",sum(t[4]!=0 for t in e))
W=[tuple(int(x)//2 for x in w.split('-')) for w in sys.argv[2:]]
def m(s): return {(n,k):float(v) for n,p in s['pages'].items() for k,v in re.findall(r'^glockworks_(\w+_total\S*) (\S+)$',p,re.M) if 'user' not in k}
cols=[]
for a,b in W:
    x,y=m(S[a]),m(S[b]);c=C.Counter()
    for k in y:
        if k[0] in S[a]['pages']: c[k[1]]+=max(0,y[k]-x.get(k,0))/(S[b]['done']-S[a]['done'])
    cols.append(c)
if W:
  for k in sorted(set().union(*cols)):
    if max(c[k] for c in cols)>=.02: print(*(f'{c[k]:10.2f}' for c in cols),k)
if W and os.path.exists(O+'/perf.data'):
    if not os.path.exists(O+'/ps'): sp.run(f'perf script -G -i {O}/perf.data -F comm,time,ip,sym >{O}/ps 2>/dev/null',shell=True)
    cm=[C.Counter() for w in W];sy=[C.Counter() for w in W]
    for l in open(O+'/ps'):
        x=re.match(r'\s*(.*?)\s+(\d+\.\d+):\s+\w+ (.*)',l)
        if not x: continue
        t=float(x[2])-r['MZ']
        for i,(a,b) in enumerate(W):
            if S[a]['t']<=t<S[b]['t']:
                w=1e3/299/(S[b]['done']-S[a]['done']);cm[i][x[1]]+=w;sy[i][x[1]+' '+x[3][:120]]+=w
    for k in sorted(set().union(*cm),key=lambda k:-cm[-1][k])[:14]: print(*(f'{c[k]:7.2f}' for c in cm),k)
    for k in sorted(set().union(*sy),key=lambda k:sy[0][k]-sy[-1][k])[:30]: print(*(f'{c[k]:7.3f}' for c in sy),k)
