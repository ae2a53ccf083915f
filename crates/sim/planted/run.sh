#!/bin/sh
# Shows that the simulator's checks can fail. Plants each bug in turn, in a copy of the last commit,
# and prints the first seed that catches it. Arguments go to `waypoint-sim survey`.
set -eu
planted=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$planted" rev-parse --show-toplevel)
copy="$root/target/planted"
mkdir -p "$copy"
git -C "$root" archive HEAD | tar -x -m -C "$copy"
cd "$copy"
status=0
for bug in "$planted"/*.patch; do
    patch -s -p1 --no-backup-if-mismatch < "$bug"
    cargo build -q -p waypoint-sim --target-dir target 2> build.log || { cat build.log; exit 1; }
    caught=$(target/debug/waypoint-sim survey 2000 --violations 1 "$@" 2> /dev/null | grep -m1 '^seed ' || true)
    [ -n "$caught" ] || status=1
    echo "$(basename "$bug" .patch): ${caught:-NOT CAUGHT}"
    patch -s -p1 --no-backup-if-mismatch -R < "$bug"
done
exit $status
