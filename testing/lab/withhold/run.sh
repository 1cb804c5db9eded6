#!/bin/bash
# run.sh LAB BINARY SCENARIO OUT ["SHARE MIN_MS MAX_MS"]
here=$(dirname $(realpath $0)); rm -rf $4 $4.watch; bin=$(realpath $2)
if [ -n "$5" ]; then printf '#!/bin/sh\nWITHHOLD="%s" LD_PRELOAD=%s exec %s "$@"\n' "$5" $here/withhold.so $bin > $4.sh; chmod +x $4.sh; bin=$(realpath $4.sh); fi
python3 $here/watch.py $4 & watcher=$!
$1 run $3 --binary $bin --disks /dev/shm --out $4 2>&1 | grep -E '^(waits|worst|slowest|the host|the lab|a replica|quorumline on|rror)'
kill $watcher
