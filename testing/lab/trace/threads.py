"""threads.py record FILE SECONDS | show FILE FROM TO: each thread's time, once a second."""
import sys, os, json, time, glob, re, collections
def snap():
    out = {}
    for p in glob.glob('/proc/[0-9]*'):
        try:
            comm = open(p+'/comm').read().strip()
            if not comm.startswith('quorumline'): continue
            m = re.search(r'(\w+)/config.toml', open(p+'/cmdline').read())
            who = m.group(1) if m else 'lab'
            for t in os.listdir(p+'/task'):
                s = open(f'{p}/task/{t}/stat').read(); name = s[s.index('(')+1:s.rindex(')')]; f = s[s.rindex(')')+2:].split()
                try: run, wait, _ = map(int, open(f'{p}/task/{t}/schedstat').read().split())
                except OSError: run = wait = 0
                out[t] = [who, name, int(f[11])/100, int(f[12])/100, run/1e9, wait/1e9]
        except OSError: pass
    udp = [l.split() for l in open('/proc/net/snmp') if l.startswith('Udp:')][1]
    return dict(t=time.time(), th=out, cpu=list(map(int, open('/proc/stat').readline().split()[1:9])), udp=[int(udp[i]) for i in (1, 4, 5)])
def show(path, a, b):
    rows = [r for r in map(json.loads, filter(lambda l: l.endswith('\n'), open(path))) if a <= r['t'] <= b]
    span = rows[-1]['t']-rows[0]['t']; per = {}
    for x, y in zip(rows, rows[1:]):
        for t, v in y['th'].items():
            if t in x['th']:
                e = per.setdefault(t, [v[0], re.sub(r'[ -]?\d+$', '', v[1]), 0, 0, 0, 0])
                for i in range(2, 6): e[i] += (v[i]-x['th'][t][i])/span
    cpu = [(q-p)/100/span for p, q in zip(rows[0]['cpu'], rows[-1]['cpu'])]
    print(f'machine: busy {sum(cpu)-cpu[3]-cpu[4]-cpu[7]:.1f} idle {cpu[3]:.1f} iowait {cpu[4]:.2f} steal {cpu[7]:.2f}; udp in/out/dropped a second', [int((q-p)/span) for p, q in zip(rows[0]['udp'], rows[-1]['udp'])])
    g = collections.defaultdict(list)
    for e in per.values(): g[(e[0] if e[0] in ('lab', 'tunnel') else 'replica', e[1])].append(e)
    n = len({e[0] for e in per.values()}-{'lab', 'tunnel'})
    for kind in ('replica', 'lab', 'tunnel'):
        parts = []; d = n if kind == 'replica' else 1
        for (k, name), es in sorted(g.items(), key=lambda kv: -sum(e[2]+e[3] for e in kv[1])):
            u, s, w = (sum(e[i] for e in es)/max(d, 1) for i in (2, 3, 5))
            if k == kind and u+s >= .02: parts.append(f'{name} {u:.2f}u+{s:.2f}s q{w:.2f} max{max(e[2]+e[3] for e in es):.2f}')
        if parts: print(kind+':', '; '.join(parts))
if __name__ == '__main__':
    if sys.argv[1] == 'record':
        with open(sys.argv[2], 'w') as f:
            end = time.time()+float(sys.argv[3])
            while time.time() < end: print(json.dumps(snap()), file=f, flush=True); time.sleep(1)
    else: show(sys.argv[2], float(sys.argv[3]), float(sys.argv[4]))
