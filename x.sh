n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count; shift $n; [ -n "$1" ] || exit 0
set -- $1; k=$1; shift; echo "$k $*"; mkdir -p ../tmp
TMPDIR=$PWD/../tmp env "$@" python3 ../candidate/nb.py --binary ../candidate/target/quick/waypoint --patience 15 $k 2>&1 | head -20
