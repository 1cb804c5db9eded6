"""phases.py FOLDER [--skew] [--brief] [--from=S] [--to=S]: joins the processes' traces into each sampled append's phases."""
import sys, os, glob, bisect, json, collections
import numpy as np
(CLIENT, SENT, DOOR, OFFER, ADMIT, BATCH, HAVE, OPENING, VOTE, VOTED, DECIDE, CUT, STORE, REPLY, FINISH, SYNC, ME, WINDOW, LEAVE, REFUSE, TURN) = range(1, 22)
S = 'iad sjc gru lhr fra sin syd'.split(); INF = float('inf')
W = [[x*500 for x in r] for r in [[0,62,115,76,90,215,200],[62,0,175,135,150,170,140],[115,175,0,185,200,300,300],[76,135,185,0,20,165,260],[90,150,200,20,0,155,250],[215,170,300,165,155,0,92],[200,140,300,260,250,92,0]]]
folder = sys.argv[1]; brief = '--brief' in sys.argv
opt = lambda n, d: next((float(a.split('=')[1]) for a in sys.argv if a.startswith(f'--{n}=')), d)
class P:
    def __init__(s, f):
        a = np.fromfile(f, dtype=np.uint64); s.a = a[:len(a)//5*5].reshape(-1, 5); s.off = 0
        me = s.of(ME); s.member = me[0][2] if me else None; s.lanes = {m[1] for m in me}
    def of(s, k):
        r = s.a[s.a[:, 1] == k][:, [0, 2, 3, 4]]; r[:, 0] = (r[:, 0].astype(np.int64)-int(s.off)).astype(np.uint64); return r.tolist()
ps = [P(f) for f in glob.glob(folder+'/**/*.bin', recursive=True)]
reps = [p for p in ps if p.member is not None]; clients = [p for p in ps if p.member is None and len(p.a)]
members = sorted({p.member for p in reps})
for p in reps: p.site = members.index(p.member)
owner = {l: p for p in reps for l in p.lanes}
if '--skew' in sys.argv:
    for p in reps: p.h = {(l, i): t for t, l, i, _ in reversed(p.of(HAVE))}
    least = lambda a, b: min((b.h[k]-t for k, t in a.h.items() if k[0] in a.lanes and k in b.h), default=None)
    ref = max(reps, key=lambda p: len(p.h))
    for p in reps:
        x, y = least(ref, p), least(p, ref)
        if p is not ref and x is not None and y is not None: p.off = (x-y)//2
    for c in clients:
        ends = c.of(CLIENT)
        if not ends: continue
        home = max((p for p in reps if p.site == (ends[0][3] >> 1) & 127), key=lambda p: len(p.h))
        sent = {k: t for t, k, _, _ in reversed(c.of(SENT))}; done = {k: t for t, k, _, _ in ends}; n = collections.Counter(k for _, k, _, _ in c.of(SENT))
        c.off = (min(done[k]-t for t, k, _, _ in home.of(FINISH) if k in done and n[k] == 1)-min(t-sent[k] for t, k, _, _ in home.of(DOOR) if k in sent))//2
    print('clock offsets, ms', [round(p.off/1e3, 1) for p in reps+clients])
def first(rows, key):
    return {key(r): r[0] for r in reversed(rows)}
def multi(rows):
    d = collections.defaultdict(list)
    for r in rows: d[r[1]].append(r)
    return d
held = [collections.defaultdict(dict) for _ in S]; opening, vote, voted, decide, leave, store = ([{} for _ in S] for _ in range(6))
attempts = collections.defaultdict(list); cuts = collections.defaultdict(dict); slots = {}; opener = {}
for p in sorted(reps, key=lambda p: -int(p.a[0, 0])):
    i = p.site
    for t, l, n, _ in reversed(p.of(HAVE)): held[i][l][n] = t
    for t, s, e, l in reversed(p.of(OPENING)): opening[i][s, e] = t; opener[s, e] = owner[l].site if l in owner else None
    for d, k in ((vote, VOTE), (voted, VOTED), (decide, DECIDE)): d[i].update(first(p.of(k), lambda r: (r[1], r[2])))
    for t, s, e, won in p.of(LEAVE): leave[i][s] = t; slots[s] = (e, won or slots.get(s, (0, 0))[1])
    for t, s, l, n in p.of(CUT): cuts[l][s] = n
    for t, s, took, n in p.of(STORE): store[i][s] = (t-took, t)
    admit, reply = first(p.of(ADMIT), lambda r: r[2]), first(p.of(REPLY), lambda r: r[2]); batch = {r[1]: r for r in p.of(BATCH)}
    p.door, p.finish = multi(p.of(DOOR)), multi(p.of(FINISH))
    for t, k, ticket, _ in p.of(OFFER): attempts[k].append((p, t, admit.get(ticket), batch.get(ticket), reply.get(ticket)))
for h in held:
    for l in h.values():
        m = 0
        for n in sorted(l): m = l[n] = max(m, l[n])
cuts = {l: (sorted(c), [c[s] for s in sorted(c)]) for l, c in cuts.items()}
sent = multi([r for c in clients for r in c.of(SENT)]); ends = [r for c in clients for r in c.of(CLIENT)]
zero = np.median([t-(w >> 32)-(f >> 8) for t, _, w, f in ends]); end = max(f >> 8 for *_, f in ends)
print('zero', int(zero/1e6), 'samples', len(ends), 'unanswered', sum(1-(f & 1) for *_, f in ends))
ends = [r for r in ends if opt('from', 0) <= (r[3] >> 8)/1e6 < opt('to', INF)]
N = ['load late', 'library', 'earlier attempts', 'to door', 'door to core', 'admission', 'batch', 'to proposer', 'next slot', 'opening to voter', 'voter lacks batches', 'sync', 'vote back', 'earlier slots/batches', 'store queue', 'apply', 'reply', 'to door again', 'to client']
rows, meta, wire, spread = [], [], [], []
for done, k, w, f in ends:
    site, due = (f >> 1) & 127, done-(w >> 32)
    good = [a for a in attempts[k] if a[4] and a[3] and a[4] <= done+2000]
    if not f & 1 or not good or not sent[k]: continue
    p, offer, admit, (made, _, lane, index), reply = min(good, key=lambda a: a[4]+W[a[0].site][site]); H = p.site
    if lane not in cuts or (j := bisect.bisect_right(cuts[lane][1], index)) >= len(cuts[lane][0]): continue
    s = cuts[lane][0][j]; era, won = slots[s]; sid = (s, era); F = opener.get(sid) if won else None
    door = max((r for r in p.door.get(k, []) if r[0] <= offer), default=[offer, 0, 2])
    out = max((r[0] for r in sent[k] if r[0] <= door[0]-.9*W[site][H]), default=sent[k][0][0])
    dec = min(decide[H].get(sid, reply), reply); votes = sorted((voted[v][sid]+W[v][H], v) for v in range(7) if sid in voted[v])
    if F is not None and len(votes) >= 4:
        v = votes[3][1]; o = opening[F][sid]; mid = [min(held[F][lane].get(index, o), o), o, min(opening[v].get(sid, INF), vote[v].get(sid, o)), vote[v].get(sid, o), voted[v][sid]]; mid = [min(x, dec) for x in mid]
    else: v = F = None; mid = [made]*5
    fin = min((r[0] for r in p.finish.get(k, []) if r[0] >= reply), default=reply)
    ts = [due, done-(w & 0xffffffff), sent[k][0][0], out, door[0], offer, admit, made, *mid, dec, *(min(x, reply) for x in (leave[H].get(s, INF), *store[H].get(s, (INF, INF)))), reply, fin, done]
    d = np.diff(np.maximum.accumulate(np.minimum(np.array(ts, dtype=float), done))); rows.append(d)
    wire.append(min(d[3], W[site][H])+min(d[18], W[site][H])+(min(d[7], W[H][F])+min(d[9], W[F][v])+min(d[12], W[v][H]) if F is not None else min(d[12], 2*sorted(W[H])[3])))
    meta.append(((f >> 8)/1e6, site, H, -1 if F is None else F, door[2], len(sent[k]), store[H].get(s, (INF, INF))[1] > reply))
    spread.append([[held[r][lane].get(index, INF)-due for r in range(7)], [voted[r].get(sid, INF)-due for r in range(7)], [decide[r].get(sid, INF)-due for r in range(7)], [store[r].get(s, (0, INF))[1]-due for r in range(7)]])
R, M, wire, spread = np.array(rows)/1e3, np.array(meta), np.array(wire)/1e3, np.array(spread)/1e3
T = R.sum(1); q = lambda x, p: np.percentile(x, p, method='nearest'); slow = T >= q(T, 99); typ = (T >= q(T, 45)) & (T <= q(T, 55))
print(f'joined {len(T)} of {len(ends)}: p50 {q(T,50):.1f} p99 {q(T,99):.1f} p99.9 {q(T,99.9):.1f} mean {T.mean():.1f}; at the door {np.mean(M[:,4]==1):.2f}, not plain {np.mean(M[:,4]==2):.2f}; sent twice {np.mean(M[:,5]>1):.3f}; away {np.mean(M[:,1]!=M[:,2]):.3f}; by peers {M[:,6].mean():.3f}; slot in rounds {np.mean(M[:,3]<0):.4f}')
print(f'{"phase":24}   mean  typical slowest1%   p50    p99  is-largest-excess')
med = np.array([np.median(R[M[:, 1] == s], 0) for s in range(7)]); worst = (R-med[M[:, 1].astype(int)]).argmax(1)
for i, n in enumerate(N):
    if not brief or R[:, i].mean() > 2 or R[slow, i].mean() > 8: print(f'{n:24}{R[:,i].mean():7.1f}{R[typ,i].mean():8.1f}{R[slow,i].mean():8.1f}{q(R[:,i],50):8.1f}{q(R[:,i],99):8.1f}{np.mean(worst[slow]==i):7.2f}')
print(f'{"sum":24}{T.mean():7.1f}{T[typ].mean():8.1f}{T[slow].mean():8.1f}\n{"of it, distance":24}{wire.mean():7.1f}{wire[typ].mean():8.1f}{wire[slow].mean():8.1f}')
top = lambda xs, n=5: ', '.join(f'{k} {c/len(xs):.0%}' for k, c in collections.Counter(xs).most_common(n))
name = lambda i: S[int(i)] if i >= 0 else 'rounds'
print('slowest by site>replica>proposer:', top([f'{name(m[1])}>{name(m[2])}>{name(m[3])}' for m in M[slow]], 8)); print('slowest by second:', top([int(m[0]) for m in M[slow]], 12)); print('proposer:', top([name(m[3]) for m in M]))
print('site p50/p99:', ' '.join(f'{S[s]} {q(T[M[:,1]==s],50):.0f}/{q(T[M[:,1]==s],99):.0f}' for s in range(7)))
step = 2 if end < 41e6 else 5
print('p50/p99 over time:', ' '.join(f'{t}:{q(T[m],50):.0f}/{q(T[m],99):.0f}' for t in range(0, int(end/1e6)+1, step) if (m := (M[:, 0] >= t) & (M[:, 0] < t+step)).any()))
for p in sorted(reps, key=lambda p: p.site):
    of = lambda k: [r for r in p.of(k) if zero+opt('from', 0)*1e6 <= r[0] <= zero+min(end, opt('to', INF)*1e6)]
    sy, tu, wi, st = [r[1]/1e3 for r in of(SYNC)], [r[1]/1e3 for r in of(TURN)], of(WINDOW), of(STORE)
    if sy and wi and st: print(f'{S[p.site]}: syncs {len(sy)} p50 {q(sy,50):.1f} p99 {q(sy,99):.0f} max {max(sy):.0f} busy {sum(sy)*1e3/end:.2f}; turns {len(tu)} busy {sum(tu)*1e3/end:.2f} long {sum(x>=4 for x in tu)} max {max(tu,default=0):.0f}; slots {len(st)} apply busy {sum(r[2] for r in st)/end:.2f} max {max(r[2] for r in st)/1e3:.0f}; MB window {q([r[1]>>32 for r in wi],50)/1e6:.1f} ceiling {q([r[1]&0xffffffff for r in wi],50)/1e6:.1f} lane {q([r[2]>>32 for r in wi],50)/1e6:.1f} rate {q([r[3]>>32 for r in wi],50)/1e6:.0f} starved {np.mean([r[3]&1 for r in wi]):.2f} refused {len(of(REFUSE))}')
if not brief:
    faults = [json.loads(l)['fault'] for l in open(folder+'/faults.jsonl')] if os.path.exists(folder+'/faults.jsonl') else []
    struck = np.zeros((len(T), 7), bool); spiked = struck.copy()
    for f in faults:
        for s in f['strike'].get('sites', []): struck[:, s] |= (M[:, 0] >= f['from']/1e6-.5) & (M[:, 0] < f['to']/1e6+10)
        for a, b in f['strike'].get('links', []): spiked[:, b] |= (M[:, 0] >= f['from']/1e6-.5) & (M[:, 0] < f['to']/1e6+1.5)
    print('ms from due until the 4th, 6th and last replica; the last that no fault struck (p50/p99)')
    for i, n in enumerate(['has the batch', 'vote synced', 'knows decision', 'applied']):
        x = spread[:, i]; o = np.sort(x, 1); last = x.argmax(1); at = np.arange(len(T)); sound = np.where(struck | (np.isinf(x) & (i == 1)), -1, x); ls = sound.argmax(1)
        print(f'{n:16}', *(f'{q(c,50):.0f}/{q(c,99):.0f}' for c in (o[:, 3], o[:, 5], o[:, 6], sound.max(1))), f'| never {np.isinf(x).any(1).mean():.2f}; last was struck {struck[at,last].mean():.2f}; else', top([S[j] for j in last[~struck[at, last]]], 4), f'| slowest 1% of sound: at a spiked link {spiked[at,ls][sound.max(1)>=q(sound.max(1),99)].mean():.2f}')
    print([(f['from']//1000000, f['strike']) for f in faults if f['strike'].get('sites')])
if os.path.exists(folder+'/threads.jsonl'):
    import threads; threads.show(folder+'/threads.jsonl', zero/1e6+opt('from', 0), zero/1e6+min(end/1e6, opt('to', INF)))
