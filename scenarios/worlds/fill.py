#!/usr/bin/env python3
"""Times how fast a new follower fills from one replica on loopback: fill.py BINARY [OTHER_BINARY]

The binaries take turns, at both ends. It needs 4 GB in /dev/shm. A rate is the follower's files over the time until it is ready.
"""

import base64
import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

REPLICA, PEER, FOLLOWER = 27410, 27411, 27412
RUNS, BATCH = 3, 250
TEXT = base64.b64encode(os.urandom(3_000_000)).decode()


def call(port, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST" if body else "GET", path, body, {"content-type": "application/json"})
    response = connection.getresponse()
    return response.status, response.read()


@contextmanager
def serving(port, *command):
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            while True:
                assert process.poll() is None, f"{command} has ended"
                with suppress(OSError):
                    if call(port, "/readyz")[0] == 200:
                        break
                time.sleep(0.01)
            yield process
        finally:
            process.terminate()


def cpu_s(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def write(number, value_bytes):
    start = number * value_bytes % (len(TEXT) - value_bytes)
    key = f"k/{number * 0x9E3779B97F4A7C15 % 2**64 >> 16:012x}/{number:09}"
    return {"key": key, "value": TEXT[start : start + value_bytes]}


def measure(folder, binaries, keys, value_bytes, retained_bytes):
    def load(first):
        body = json.dumps({"writes": [write(number, value_bytes) for number in range(first, first + BATCH)]})
        while (answer := call(REPLICA, "/v1/log", body))[0] != 200:
            assert answer[0] in (429, 503), answer
            time.sleep(0.05)

    os.environ["QUORUMLINE_ANCHOR_DIR"] = str(folder / "anchors")
    member = f"--member=a=127.0.0.1:{PEER},127.0.0.1:{REPLICA}"
    subprocess.run([binaries[0], "init", "--open", "--out", folder / "cluster", member], check=True, capture_output=True)
    config = folder / "cluster/a/config.toml"
    line = f"retained_bytes = {retained_bytes}"
    text, found = re.subn(r"(?m)^#? ?retained_bytes = .*$", line, config.read_text())
    config.write_text(text if found else f"{text}\n[storage]\n{line}\n")
    with serving(REPLICA, binaries[0], "serve", "--config", config), ThreadPoolExecutor(4) as writers:
        list(writers.map(load, range(0, keys, BATCH)))
    data, figures = folder / "follower", {binary: [] for binary in binaries}
    follow = ["follow", "--open", "--data", data, f"--listen=127.0.0.1:{FOLLOWER}", f"--sources=127.0.0.1:{REPLICA}"]
    for binary in binaries * RUNS:
        with serving(REPLICA, binary, "serve", "--config", config) as replica:
            # A replica that has just started scans its index.
            time.sleep(3)
            began, used_s = time.monotonic(), cpu_s(replica)
            with serving(FOLLOWER, binary, *follow) as follower:
                took, costs = time.monotonic() - began, (cpu_s(replica) - used_s, cpu_s(follower))
                for written in (write(number, value_bytes) for number in range(keys - 1, 0, -keys // 100)):
                    assert written["value"].encode() in call(FOLLOWER, "/v1/keys/" + written["key"])[1]
        rate = sum(file.stat().st_size for file in data.rglob("*")) / took / 1e6
        figures[binary].append("{:.0f} MB/s ({:.1f}+{:.1f} µs)".format(rate, *(cost / keys * 1e6 for cost in costs)))
        shutil.rmtree(data)
    return figures


for source, retained_bytes in (("snapshot", 20_000_000), ("log", 2_000_000_000)):
    for keys, value_bytes in ((4_000_000, 64), (1_000_000, 1000)):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            for binary, runs in measure(Path(folder), sys.argv[1:], keys, value_bytes, retained_bytes).items():
                print(f"{source}, {value_bytes} bytes, {binary}:", ", ".join(runs), flush=True)
