#!/bin/bash
# Usage: release.sh FOLDER RELEASE
# Builds an earlier release from this repository's history, unless the folder has it already, and prints the binary's path.
set -euo pipefail
declare -A commits=([0.3.0]=f901489a [0.4.0]=31283371)
commit=${commits[$2]}
source=$(realpath -m "$1")/release-$commit
binary=$source/target/sim/quorumline

# Several tests may ask at once.
mkdir -p "$source"
exec 9>"$source.lock"
flock 9
if [ ! -x "$binary" ]; then
    git -C "$(dirname "$0")/../../../.." archive $commit | tar -x -C "$source"
    cd "$source" && cargo build --quiet --locked --profile sim --target-dir target --package quorumline
fi
echo "$binary"
