#!/usr/bin/env python3
"""Draws a long world on weather's network, by default at 20,000 appends a second: endure.py SEED MINUTES [RATE] > endure.toml

For the first four minutes only links spike, which leaves room for `quorumline-lab upgrade --repeat 1`. Then up to three
sites fail together, about every 20 s. A restart would hide a leak, so the first three sites are never killed.
Retain 50 s of log, which is 50,000 bytes times the rate, so that the long faults end in a copy.
"""
import json
import pathlib
import random
import sys

import tomllib
from draw import REJOIN_S, RESTART_GRACE_S, draw_fault

RATE = 20_000
UPGRADE_S = 240
VETERANS = 3
ENDING = ["kill", "kill", "power_loss", "power_loss"]
SPARING = ["pause", "slow_disk", "isolate", "cut", "delay", "loss"]


def draw_faults(rng, sites, duration_s):
    now = 4
    while now < UPGRADE_S:
        yield {"at_s": now, "for_s": 2, "kind": "delay", "links": [rng.sample(sites, 2)], "rtt_ms": 2000}
        now += 12
    while now < duration_s - 120:
        # One episode in twelve outlasts the retention, and ends in a copy.
        is_long = rng.randrange(12) == 0
        length = 70 if is_long else rng.choice([1, 2, 3, 5, 8, 15])
        for victim in rng.sample(sites[VETERANS:], 1) if is_long else rng.sample(sites, rng.choice([1, 1, 2, 3])):
            kind = rng.choice(["kill", "power_loss", "wipe"] if is_long else SPARING + ENDING * (victim in sites[VETERANS:]))
            fault = {"sites": [victim]} if kind == "wipe" else draw_fault(rng, kind, victim, dict.fromkeys(sites))
            yield {"at_s": now, "for_s": length, "kind": kind, **fault}
        now += length + RESTART_GRACE_S + (2 * REJOIN_S if is_long else rng.choice([2, 5, 10]))


def draw_world(seed, minutes, rate=RATE):
    duration_s = 60 * minutes
    weather = tomllib.loads((pathlib.Path(__file__).parent.parent / "weather.toml").read_text())
    load = weather["load"] | {"rate": [[0, rate]], "keys": 200_000, "conditional_percent": 2, "stale_reads_per_s": 500, "subscribers": 1}
    faults = draw_faults(random.Random(seed), weather["network"]["sites"], duration_s)
    return [
        ("# Drawn at random.", {"name": f"endure-{seed}", "duration_s": duration_s, "upgrade_s": UPGRADE_S, "seed": seed}),
        ("[network]", weather["network"]),
        ("[load]", load),
        ("[[followers]]", {"name": "edge", "count": 3, "prefix": "key/7"}),
        *(("[[fault]]", fault) for fault in faults),
    ]


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4) or not all(word.isdigit() for word in sys.argv[1:]):
        sys.exit(__doc__)
    for title, table in draw_world(*map(int, sys.argv[1:])):
        print(title, *(f"{key} = {json.dumps(value)}" for key, value in table.items()), "", sep="\n")
