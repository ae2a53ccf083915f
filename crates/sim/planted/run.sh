#!/bin/sh
# Shows that the simulator's checks can fail. Plants each bug in turn, in a copy of the tree, and
# prints after how many seeds it is caught. Exits 1 if a bug no longer applies, compiles or is caught.
#
# Usage: run.sh [NAME...], where NAME is a patch's name without `.patch`. The default is all of them.
# The seeds start from 0, unless the patch has a line `from SEED`. A line `flags FLAGS` goes to the simulator.
set -eu
planted=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$planted/../../.." && pwd)
seeds_max=2000
work="${CARGO_TARGET_DIR:-$root/target}/planted"
mkdir -p "$work"
work=$(cd "$work" && pwd)
rm -rf "$work/tree"
mkdir "$work/tree"
tar -c -C "$root" --exclude ./target --exclude ./.git . | tar -x -m -C "$work/tree"
cd "$work/tree"

# Each bug changes a few lines, so an incremental build takes a fraction of the time of a full one.
build() {
    CARGO_INCREMENTAL=1 cargo build -q -p waypoint-sim --target-dir "$work/target" 2> "$work/build.log" ||
        { cat "$work/build.log" >&2; return 1; }
}
simulator="$work/target/debug/waypoint-sim"

# Prints what became of the bug that is planted now, and fails unless it was caught.
hunt() {
    build || { echo "DOES NOT COMPILE"; return 1; }
    from=$(sed -n 's/^from //p' "$1")
    flags=$(sed -n 's/^flags //p' "$1")
    caught=$("$simulator" survey $seeds_max $flags --from "${from:=0}" --violations 1 2> /dev/null | grep -m1 '^seed ') ||
        { echo "NOT CAUGHT in $seeds_max seeds"; return 1; }
    seed=${caught#seed }
    seed=${seed%%:*}
    # A seed that fails anyway would seem to catch every bug.
    "$work/clean-simulator" survey 1 $flags --from "$seed" > /dev/null 2>&1 ||
        { echo "NOT CAUGHT, because seed $seed fails without the bug too"; return 1; }
    echo "caught after $((seed - from + 1)) seeds, by $caught"
}

build
cp "$simulator" "$work/clean-simulator"
[ $# -gt 0 ] || set -- "$planted"/*.patch
status=0
for name in "$@"; do
    name=$(basename "$name" .patch)
    bug="$work/tree/crates/sim/planted/$name.patch"
    if ! patch -s -f -p1 --dry-run < "$bug"; then
        echo "$name: DOES NOT APPLY"
        status=1
        continue
    fi
    began=$(date +%s)
    patch -s -f -p1 --no-backup-if-mismatch < "$bug"
    verdict=$(hunt "$bug") || status=1
    patch -s -f -p1 --no-backup-if-mismatch -R < "$bug"
    echo "$name ($(($(date +%s) - began)) s): $verdict"
done
exit $status
