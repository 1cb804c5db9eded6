#!/usr/bin/env python3
"""Prints a run's answers and waits in each second: seconds.py OUT_DIR"""

import json
import sys
from itertools import groupby
from pathlib import Path

report = json.loads((Path(sys.argv[1]) / "report.json").read_text())
seconds = [list(windows) for _, windows in groupby(report["timeline"], lambda window: int(window["from_s"]))]
print("from second", int(seconds[0][0]["from_s"]))
print("answered", *(round(sum(it["answered_per_s"] for it in windows) / len(windows)) for windows in seconds))
for key in ("p50_ms", "p99_ms"):
    waits = ([it[key] for it in windows if it["sent"]] for windows in seconds)
    print("worst", key, *("-" if not each or None in each else round(max(each)) for each in waits))
print("refused", report["appends"]["refused"], "of", report["appends"]["unanswered"], "unanswered")
