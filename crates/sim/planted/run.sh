#!/bin/sh
# Shows that the simulator's checks can fail. Plants each bug in turn, in a copy of the tree,
# and prints after how many seeds it is caught. They start from 0, unless the patch has a line `from SEED`.
# Arguments go to `waypoint-sim survey`. With `--compile` it only makes sure that each bug still compiles.
set -eu
planted=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$planted/../../.." && pwd)
copy="$root/target/planted"
mkdir -p "$copy"
tar -c -C "$root" --exclude ./target --exclude ./.git . | tar -x -m -C "$copy"
cd "$copy"
if [ "${1:-}" = --compile ]; then
    for bug in "$planted"/*.patch; do
        patch -s -p1 --no-backup-if-mismatch < "$bug"
        cargo check -q -p waypoint-node --target-dir target 2> build.log || { cat build.log; echo "$bug"; exit 1; }
        patch -s -p1 --no-backup-if-mismatch -R < "$bug"
    done
    exit
fi
# A seed that fails anyway would seem to catch every bug.
cargo build -q -p waypoint-sim --target-dir target
target/debug/waypoint-sim survey 200 "$@" > clean.log || { grep '^seed ' clean.log; exit 1; }
status=0
for bug in "$planted"/*.patch; do
    patch -s -p1 --no-backup-if-mismatch < "$bug"
    cargo build -q -p waypoint-sim --target-dir target 2> build.log || { cat build.log; exit 1; }
    from=$(sed -n 's/^from //p' "$bug")
    caught=$(target/debug/waypoint-sim survey 2000 --from "${from:=0}" --violations 1 "$@" 2> /dev/null | grep -m1 '^seed ' || true)
    if [ -n "$caught" ]; then
        seed=${caught#seed }
        echo "$(basename "$bug" .patch): caught after $((${seed%%:*} - from + 1)) seeds, by $caught"
    else
        echo "$(basename "$bug" .patch): NOT CAUGHT"
        status=1
    fi
    patch -s -p1 --no-backup-if-mismatch -R < "$bug"
done
exit $status
