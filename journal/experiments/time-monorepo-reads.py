import sys,json,time,subprocess,http.client,os,threading,statistics as st
D='/dev/shm/mb/c'; G='/dev/shm/mb/g'
c=json.load(open(D+'/cluster.json')); admin=c['token']; host=c['urls'][0][7:]
rd=subprocess.check_output(['./quorate','token','create','--dir',D,'--repo','*','--scope','read','--subject','ci'],text=True).strip()
git=lambda *a: subprocess.check_output(['git','-C',G,*a],text=True).strip()
M=git('rev-list','--first-parent','main').split()
def cpu(): return sum(sum(map(int,open('/proc/%d/stat'%p['pid']).read().rsplit(')')[1].split()[11:15]))*10 for p in c['processes'])
conn=http.client.HTTPConnection(host)
def req(tok,path,body=None,ct='application/json',ok=200):
    t=time.time(); conn.request('POST' if body else 'GET',path,body,{'Authorization':'Bearer '+tok,'Git-Protocol':'version=2','Content-Type':ct}); r=conn.getresponse()
    while r.read(1<<20): pass
    assert r.status==ok,(path,r.status); return (time.time()-t)*1000
pkt=lambda s: b'%04x'%(len(s)+5)+s.encode()+b'\n'
body=lambda a: pkt('command=fetch')+b'0001'+b''.join(map(pkt,['thin-pack','ofs-delta','no-progress']+a))+b'0000'
UP='application/x-git-upload-pack-request'
F=lambda a,tok=rd: req(tok,'/mono.git/git-upload-pack',body(a),UP)
A=lambda p,b=None,tok=rd,ok=200: req(tok,'/api/v1/repos/mono/-/'+p,b and json.dumps(b),ok=ok)
rnd=lambda: os.urandom(20).hex()
out=[]
def T(name,f,n): r=[f(i) for i in range(n)]; out.append('%s %.1f/%.1f'%(name,r[0],st.median(r[1:])))
def co(i): a=cpu(); F(['want '+M[90-i],'deepen 1','done']); return cpu()-a
T('checkout-cpu',co,4)
files=lambda i: [l.split()[2] for l in git('ls-tree','-r',M[30000]+':libs').split('\n')][i*50:i*50+50]
new=os.path.basename(os.getcwd())=='candidate'
FS=[l.split()[2] for l in git('ls-tree','-r',M[30000]+':libs').split('\n')]; files=lambda i: FS[i*50:i*50+50]
for i in range(15*new): F(['want '+M[0],'have '+M[2+i]],admin)
for who,tok in [('',rd)]+[('-admin',admin)]*new:
    T('own'+who,lambda i:F(['want '+M[0]]+['have '+rnd() for _ in range(3)]+['have '+x for x in M[2+i:15+i]],tok),15)
    T('oldfiles'+who,lambda i:F(['want '+x for x in files(i+20*(tok==admin))]+['filter blob:none','done'],tok),9)
    if new: T('absent'+who,lambda i:F(['want '+rnd(),'done'],tok),9)
T('404',lambda i:A('commits?rev='+rnd(),ok=404),5 if new else 2)
T('oldbranch',lambda i:F(['want '+M[40000+i],'have '+M[0],'done']),3)
T('behind3000',lambda i:F(['want '+M[0],'have '+M[3000+i],'done']),3)
T('patch',lambda i:A('compare?patches=true&head='+M[i+9]),7)
B=git('for-each-ref','--sort=-committerdate','--no-merged=main','--format=%(objectname)','refs/heads').split()
T('merge',lambda i:A('merge',{'branch':'main','old':M[0],'source':B[200+i],'dry_run':True,'message':'m'},admin),5)
T('last',lambda i:A('tree?last_commits=true&path=services&rev='+M[20000-5000*i]),3)
print('; '.join(out))
if new:
    gs=[p for p in c['processes'] if p['role']=='gateway']
    for i,p in enumerate(gs): subprocess.run(['taskset','-apc',str(2*i),str(p['pid'])],capture_output=True)
    for p in c['processes']:
        if p not in gs: subprocess.run(['taskset','-apc','8-15',str(p['pid'])],capture_output=True)
    os.sched_setaffinity(0,range(16,32)); k=80
    for n in (1,2,4):
        t=time.time(); ps=[]; total=0
        for k in range(k-1,k-4,-1):
            open('/dev/shm/mb/b','wb').write(body(['want '+M[k],'deepen 1','done']))
            ps=[subprocess.Popen(['curl','-sf','-o','/dev/null','-w','%{size_download}','-u',':'+rd,'-H','Git-Protocol: version=2','-H','Content-Type: '+UP,'--data-binary','@/dev/shm/mb/b',c['urls'][j%n]+'/mono.git/git-upload-pack'],stdout=subprocess.PIPE) for j in range(16*n)]
            total+=sum(int(p.communicate()[0]) for p in ps)
        print('gateways',n,'MB/s',int(total/1e6/(time.time()-t)),end='; ')
