#!/usr/bin/env python3
"""stalls.py SCENARIO SEED SHARE MIN_MS MAX_MS: the scenario, with each replica also paused at random for that share of the time."""
import math, random, sys, tomllib
text = open(sys.argv[1]).read()
scenario, draw = tomllib.loads(text), random.Random(int(sys.argv[2]))
share, least, most = map(float, sys.argv[3:6])
mean = (most - least) / math.log(most / least)
print(text.replace("\nseed = 1\n", f"\nseed = {sys.argv[2]}\n"))
for site in scenario["network"]["sites"]:
    at = 0
    while (at := at + draw.expovariate(share / mean * 1000)) < scenario["duration_s"] - 1:
        length = least * (most / least) ** draw.random() / 1000
        print(f'[[fault]]\nat_s = {at:.3f}\nfor_s = {length:.3f}\nkind = "pause"\nsites = ["{site}"]\n')
        at += length
