#!/usr/bin/env python3
"""Prints when appends were slowest to reach the last follower of each tier: last_follower.py OUT_DIR

Each item is the second in which they were due, the longest wait in ms, that follower's site, and the append's own wait.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

SHOWN = 12

calls, watches, last = {}, [], defaultdict(dict)
with (Path(sys.argv[1]) / "history.jsonl").open() as history:
    for line in history:
        ((kind, event),) = json.loads(line).items()
        if kind == "run":
            sites = event["scenario"]["network"]["sites"]
        elif kind == "append" and "written" in event["outcome"] and event["call"]["due"] >= 0 and "copy" not in event:
            calls[event["outcome"]["written"]] = event["call"]
        elif kind == "watch":
            watches.append(event)
        elif kind == "sighting":
            watch = watches[event["subscriber"]]
            seen, sighting = last[watch["tier"]], (event["at"], watch["site"])
            for first, digests in event["entries"]["runs"]:
                for position in range(first, first + len(digests)):
                    seen[position] = max(seen.get(position, sighting), sighting)

for tier, seen in last.items():
    waits = sorted(
        (at - call["due"], call["due"], site, call["done"] - call["due"])
        for position, (at, site) in seen.items()
        if (call := calls.get(position))
    )
    worst = {due // 10**6: (wait // 1000, sites[site], own // 1000) for wait, due, site, own in waits}
    shown = sorted(sorted(worst, key=worst.get)[-SHOWN:])
    share = sum(wait > 10**6 for wait, *_ in waits) / len(waits)
    print(f"{tier}: {share:.1%} over 1 s;", *("{}:{}/{}/{}".format(second, *worst[second]) for second in shown))
