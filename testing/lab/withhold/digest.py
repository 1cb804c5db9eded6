#!/usr/bin/env python3
"""digest.py OUT_DIR: the slow seconds, the first proposers, and what the watched metrics show."""
import collections, datetime, glob, json, re, sys
out = sys.argv[1]; report = json.load(open(out + "/report.json"))
worst = collections.defaultdict(float)
for it in report["timeline"]: worst[int(it["from_s"])] = max(worst[int(it["from_s"])], it["p99_ms"] or 0)
top = sorted(sorted(worst, key=worst.get)[-22:])
print("slow s:", *(f"{s}:{worst[s]:.0f}" for s in top))
logs = {re.split("[/.-]", it[len(out) + 6:])[0]: open(it).read() for it in glob.glob(out + "/logs/*")}
slots = lambda kind: len(set(re.findall(rf"round1 slot (\d+) {kind}", "".join(logs.values()))))
print("splits", slots("SPLIT"), "handovers", slots("handover"), "catch-up lines", {k: n for k, v in logs.items() if (n := len(re.findall("catch|caught", v)))})
log = logs.get("syd") or logs["lhr"]
changes = [(datetime.datetime.fromisoformat(t).timestamp(), s) for t, s in re.findall(r'(\S+)Z .*order changed first="(\w+)"', log)]
print(len(changes), "firsts:", " ".join(f"{t - changes[0][0]:.1f}{s}" for t, s in changes)[:420])
rows = [json.loads(line) for line in open(out + ".watch")]; zero = rows[0]["at"]
for name, test in (("cut links", lambda r: sum(v < 25e6 for k, v in r.items() if k.startswith("peer_cap")) > 0), ("ew>450", lambda r: r["expected_wait_seconds"] > 0.45)):
    seconds = collections.defaultdict(set)
    for r in rows:
        if test(r) and r["at"] > zero + 3: seconds[r["site"]].add(int(r["at"] - zero))
    print(name, " ".join(f"{k}:{len(v)}s@{','.join(map(str, sorted(v)[::max(1, len(v) // 5)]))}" for k, v in seconds.items())[:230])
