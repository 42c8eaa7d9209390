import re,collections
L=[l.split(' ',2) for f in __import__('glob').glob('target/xt/*') for l in open(f,errors='replace')]; L.sort()
T=[int(l[0]) for l in L if 'stands_alone: true' in l[2] or 'from: Some' in l[2] and 'to: Some' in l[2]]
a,b=T[0]+9e6,T[-1]-1e6; n=sum(a<t<b for t in T); c=collections.Counter(); p=collections.Counter(); last={}
for t,pid,s in L:
    if not a<int(t)<b: continue
    w=s.split()
    if w[0]=='lock':
        k='lock '+w[2].split('/')[0]+' '+' '.join(re.findall(r'Demoted|Cancel|(?<=mode: )\w+|(?<=to: )\w+|(?<=if_busy: )\w+',s))
        if int(t)-last.get((pid,w[1]),0)>150: p[k]+=1
        last[pid,w[1]]=int(t)
    elif w[0]=='call':
        k='call '+re.match(r'\w+',w[2])[0]
        if k in('call Find','call Reserve'): k+=' '+re.sub(r'\d+','N',re.search('b"(.*?)"',s)[1])
        if k=='call Watch': k+=' '+w[5]
    elif w[0]=='commit':
        v=dict(x.split('=') for x in w[1:]); k='commit '+' '.join(x for x in v if v[x]!='0'); p[k]+=int(v['places'])
    elif w[0]=='read': k='read'
    else: k=w[0]+' '+w[1]
    c[k]+=1
print(n,'tasks')
for k in sorted(c):
    if c[k]/n>.04: print(f'{c[k]/n:.2f} {p[k]/n:.2f} {k}')
