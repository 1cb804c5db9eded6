"""gaps.py HISTORY: answers and open calls in each second, and who waited in each site's longest gap."""
import sys, re, collections
pat = re.compile(r'\{"append":\{"call":\{"site":(\d),"due":(-?\d+),"sent":-?\d+,"done":(-?\d+)')
A = [[] for _ in range(7)]
for l in open(sys.argv[1]):
    if (m := pat.match(l)) and '"copy"' not in l: A[int(m[1])].append((int(m[3])/1e6, int(m[2])/1e6, '' if '"written"' in l else l[l.index('"outcome"')+10:][:90]))
n = collections.Counter((int(d), not w) for a in A for d, _, w in a if d >= 0)
print('answered/failed by second, thousands:', ' '.join(f'{s}:{n[s,True]/1e3:.3g}/{n[s,False]/1e3:.3g}' for s in range(max(n)[0]+1)))
for s, a in enumerate(A):
    t = sorted(d for d, _, w in a if not w)+[max(a)[0]]; g, x = max((y-x, x) for x, y in zip(t, t[1:]))
    if g > 1: w = sorted(r for r in a if r[0] > x+g/2 and r[1] < x); print(s, f'gap {g:.1f} from {x:.1f}: {len(w)} wait', collections.Counter(r[2] for r in w).most_common(3), [(round(r[1], 1), round(r[0], 1)) for r in w[::max(1, len(w)//6)]])
