#!/bin/bash
# one.sh LAB BINARY SCENARIO ["SHARE MIN_MS MAX_MS"]
here=$(dirname $(realpath $0)); cc -O2 -shared -fPIC $here/withhold.c -o $here/withhold.so -lm
mkdir -p /tmp/tail.$$; $here/run.sh $1 $2 $3 /tmp/tail.$$/r "$4" | grep -v '^a replica' | cut -c1-190; python3 $here/digest.py /tmp/tail.$$/r; rm -rf /tmp/tail.$$
