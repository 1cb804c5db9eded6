#!/usr/bin/env python3
"""watch.py OUT_DIR: five times a second, notes the metrics of the lab's replicas that log there, in OUT_DIR.watch"""
import glob, json, os, re, sys, threading, time, urllib.request
out = sys.argv[1]; sink = open(out + ".watch", "w"); parent = os.getppid()
WANTED = re.compile(r"(?m)^quorumline_(peer_capacity\w+|unapplied_bytes|unsynced_bytes|expected_wait_seconds|applied_slot|position|catching_up|peer_silent|turn_seconds_sum|applying_seconds_total|checkpoint_seconds_\w+[mt]|bursts_dropped_total|store_bytes|peer_messages_shed_total)(?:\{peer=\"(\w+)\"\})? (\S+)")
def watch(log):
    while not (found := re.search(r'started name="(\w+)".* address=(127\.\S+)', open(log).read())): time.sleep(0.2)
    get = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    while True:
        time.sleep(0.2 - time.time() % 0.2); at = time.time()
        try: text = get(f"http://{found[2]}/metrics", timeout=1).read().decode()
        except Exception: continue
        row = {name + (":" + peer if peer else ""): float(value) for name, peer, value in WANTED.findall(text)}
        sink.write(json.dumps({"at": at, "site": found[1], **row}) + "\n"); sink.flush()
seen = set()
while os.getppid() == parent:
    for log in set(glob.glob(out + "/logs/*")) - seen:
        seen.add(log); threading.Thread(target=watch, args=(log,), daemon=True).start()
    time.sleep(0.3)
