#!/bin/bash
# run.sh SCENARIO FROM TO [LAB OPTIONS]: plays it from this checkout's build, and prints the phases if that build traces.
here=$(dirname "$(realpath "$0")"); s=$1; from=$2; to=$3; shift 3; O=$(mktemp -d); ulimit -n "$(ulimit -Hn)"
python3 "$here/threads.py" record "$O/threads.jsonl" 300 & sampler=$!
QUORUMLINE_TRACE=$O target/sim/quorumline-lab run "$s" --binary "$PWD/target/sim/quorumline" --disks /dev/shm --out "$O/out" "$@" > "$O/log" 2>&1
kill $sampler
if ls "$O"/*.bin > /dev/null 2>&1; then
    grep '^appends' "$O/log" | tr -s ' '
    PYTHONPATH=$here/py python3 "$here/phases.py" "$O" --from="$from" --to="$to" 2>&1 | grep -Ev '^(zero|slowest by|p50/p99|site p50|\[|[a-z]{3}: syncs|phase)' |
        sed -E 's/; at the door.*//; s/\| slowest 1%.*//; s/; udp.*//' | awk '/^[a-z\/ ]+ +[0-9.]+ +[0-9.]+ +[0-9.]+ +[0-9.]+ +[0-9.]+ +[0-9.]+$/{$(NF-1)=$(NF-2)=$(NF-5)=""}1' | tr -s ' '
else
    tail -n 14 "$O/log" | cut -c1-220 | tr -s ' '
    python3 -c 'import json,sys;print([(c["site"],c["current_after_s"]) for c in json.load(open(sys.argv[1]))["catch_up"]])' "$O/out/report.json"
fi
rm -rf "$O"
