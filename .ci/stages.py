"""Runs the stages of CI side by side. A failure stops only the stages that need the failed one."""

import argparse
import os
import shlex
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from pipeline import CORES, Pipeline, Priority, Stage

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
WORK = TARGET / "ci"
LOGS = WORK / "logs"

# A build writes gigabytes, which would delay the syncs of real nodes.
BUILDS = ("build-debug", "build-quick")
ALL_BUILDS = (*BUILDS, "build-trial", "build-release")
# These put gigabytes through one place, a sync at a time, so they need the disk to themselves.
AT_ONE_PLACE = "wakeups:corrections wakeups:pairs wakeups:remote_reads"
# The tests that the oldest PostgreSQL of the manual must pass. It lacks the setting that ends idle connections.
ON_OLDEST_POSTGRES = (
    "attempts:: databases:: database_setups:: deadlines:: passwords:: sessions:: "
    "of_a_partition a_migration --skip idle_connection"
)
# Each run's seed, its flags, and the cores that it keeps busy.
HARNESS_RUNS = {
    1: ("--nodes 6", 4),
    2: ("--nodes 6", 4),
    3: ("--nodes 7 --places 30", 4),
    4: ("--nodes 5 --places 20 --fanouts 2", 8),
}
# The history of `calm` is also falsified, to show that each judge can fail.
PROMISE_PROFILES = ("calm", "requests", "churn", "power", "losses")
# Nothing here starts a node or depends on a clock, so a busy machine cannot fail it.
QUICK = ["format", "lint-python", "patches", "promise-list", "clippy", "test-sim", "test-rest"]
# The other crates whose tests are the first to notice a mistake in each crate.
TESTED_THROUGH = {
    "compiler": ["conformance"],
    "machine": ["conformance"],
    **{name: ["sim"] for name in ("map", "node", "place")},
    **{name: ["cli"] for name in ("api", "client", "config", "local", "night", "server")},
}

PROJECT = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
TEST_TOOLS = PROJECT["optional-dependencies"]["test"]
# Debian's Python cannot put pip into a new environment, so the pip outside fills it.
VENV = f"""
python3 -m venv --clear --without-pip "$WORK/venv"
python3 -m pip --python "$WORK/venv/bin/python" install --quiet {shlex.join(TEST_TOOLS)}
"""
# Only its packaging is tested, so a debug build will do.
WHEEL = """
export CARGO_TARGET_DIR="$WORK/trial" MATURIN_PEP517_ARGS="--profile dev"
python3 -m pip --python "$WORK/venv/bin/python" install --quiet .
"""
# The releases that roll to this build: the variable that names each one's binary, and its commit.
RELEASES = {"WAYPOINT_0_3": "b09fd284", "WAYPOINT_0_4": "a2461d4c"}
RELEASED_BINARIES = " ".join(f'{name}="$WORK/{commit}"' for name, commit in RELEASES.items())
# Git gives the files the time of their commit, and Cargo would take those for unchanged. Hence `-m`.
BUILD_RELEASES = f"""
for commit in {" ".join(RELEASES.values())}; do
    [ ! -e "$WORK/$commit" ] || continue
    rm -rf "$WORK/release/source"
    mkdir -p "$WORK/release/source"
    git archive $commit | tar -xm -C "$WORK/release/source"
    (cd "$WORK/release/source" && cargo build --locked -p waypoint --target-dir ../target)
    cp "$WORK/release/target/debug/waypoint" "$WORK/$commit"
done
rm -rf "$WORK/release"
"""


def all_stages() -> Iterator[Stage]:
    yield Stage("tools", '.ci/tools "$WORK/tools"')
    yield Stage("venv", VENV)
    yield Stage("format", "cargo fmt --all --check", needs=("tools",))
    yield Stage("lint-python", '"$WORK/venv/bin/python" -B .ci/lint_python.py', needs=("venv",))
    yield Stage("patches", "crates/sim/planted/run --check")
    yield Stage("promtool", '.ci/tools "$WORK/monitoring" promtool')
    rules = 'PATH="$PATH:$WORK/monitoring/bin" python3 -B -m unittest discover -s tests/monitoring'
    yield Stage("monitoring", rules, needs=("promtool",), priority=Priority.LOW)
    yield Stage("promise-list", "tests/promises/run --list")
    # With a directory of its own, it need not wait for the debug build.
    yield clippy('--workspace --target-dir "$WORK/clippy"')
    yield Stage("build-debug", "cargo test --locked --no-run", priority=Priority.LOW)
    quick = "cargo build --locked --profile quick -p waypoint -p waypoint-sim"
    yield Stage("build-quick", quick, priority=Priority.LOW)

    yield Stage("build-release", with_history(BUILD_RELEASES), priority=Priority.LOW)
    yield cases("cases", "--without wakeups", "build-release", after=BUILDS, cores=CORES / 2)
    # Each writes up to 200 MB/s, so only a few fit one disk, and none beside the other large cases.
    wakeups = f"wakeups --without {AT_ONE_PLACE}"
    yield cases("wakeups", wakeups, after=(*BUILDS, "cases"), cores=min(8, CORES / 2))
    test_nodes = f"RUST_TEST_THREADS={max(2, CORES // 3)} {cargo_test('nodes')}"
    yield on_debug_build("test-nodes", test_nodes, cores=max(2, CORES / 4))
    trial = 'cargo build --locked -p waypoint --features trial-version --target-dir "$WORK/trial"'
    yield Stage("wheel", WHEEL, needs=("venv",), priority=Priority.LOW)
    yield Stage("build-trial", trial, after=("wheel",), priority=Priority.LOW)
    upgrade = f"{cargo_test('nodes')} -- --ignored rolling::"
    to_trial = f'WAYPOINT_TRIAL="$WORK/trial/debug/waypoint" {upgrade}to_'
    yield on_debug_build("upgrade", to_trial, "build-trial")
    from_release = with_history(f"RUST_TEST_THREADS=6 {RELEASED_BINARIES} {upgrade}from_")
    yield on_debug_build("upgrade-from-release", from_release, "build-release", cores=4)
    yield on_debug_build("python", '"$WORK/venv/bin/pytest"', "wheel")
    yield on_debug_build("console", "python3 -m unittest discover -s tests/console", "tools")
    # Real processes under every fault, while an operator changes the cluster.
    for seed, (flags, cores) in HARNESS_RUNS.items():
        run = f'"$BUILT/debug/waypoint-harness" run "$LOGS/history-{seed}.jsonl" --seconds 240'
        yield on_debug_build(f"harness-{seed}", f"{run} --seed {seed} {flags}", cores=cores)
    disks = as_root(f"{cargo_test('nodes')} -- --ignored warnings::")
    yield on_debug_build("disks", disks, "tools")
    yield Stage("s3-server", '.ci/tools "$WORK/tools" weed')
    buckets = f"RUST_TEST_THREADS=2 {cargo_test('nodes')} -- --ignored buckets::"
    buckets = needing("SeaweedFS, or conda to install it", "command -v weed", buckets)
    yield on_debug_build("buckets", buckets, "s3-server", cores=4)
    oldest = f"RUST_TEST_THREADS=6 {cargo_test('nodes')} -- {ON_OLDEST_POSTGRES}"
    yield on_debug_build("oldest-postgres", with_oldest_postgres(oldest), "tools", cores=4)
    waves = f"{cargo_test('nodes')} -- --ignored full_size_waves_do_not_grow"
    yield on_debug_build("waves", waves)
    storms = f"{cargo_test('nodes')} -- --ignored full_size_streams full_size_waves_in_a_storm"
    yield on_debug_build("full-size", f"RUST_TEST_THREADS=1 {storms}", cores=4)
    yield cases("one-place", AT_ONE_PLACE, after=ALL_BUILDS, cores=CORES)
    yield promises()

    # The programs of a share run one after another, and would end last at idle priority.
    for share in ("sim", "rest"):
        script = cargo_test(share)
        yield Stage(f"test-{share}", script, needs=("build-debug",), priority=Priority.LOW)
    slots = f"{cargo_test('rest')} -- --ignored slots::"
    yield Stage("slots", slots, needs=("build-debug",), priority=Priority.IDLE)
    threads = max(1, min(6, CORES // 5))
    long = f"RUST_TEST_THREADS={threads} {cargo_test('sim')} -- --ignored six_hundred"
    yield Stage("long-tests", long, ("build-debug",), after=("cases",), priority=Priority.IDLE)
    crashes = f"{cargo_test('nodes')} -- --ignored log::tests::many_more_seeds"
    yield Stage("log-seeds", crashes, needs=("build-debug",), priority=Priority.IDLE)
    seeds = '"$BUILT/quick/waypoint-sim" suite'
    # Even at idle priority it slows the cases, which move much memory. The later stages leave cores free.
    yield Stage("seeds", seeds, needs=("build-quick",), after=("cases",), priority=Priority.IDLE)
    yield Stage("planted", "crates/sim/planted/run", after=BUILDS, priority=Priority.IDLE)


def needing(what: str, test: str, script: str) -> str:
    """A developer's machine may lack what a stage needs. CI's may not."""
    is_ci = os.environ.get("CI") == "true"
    outcome = "FAILS.'; exit 1" if is_ci else "is SKIPPED.'; exit"
    return f"{test} || {{ echo 'WARNING: this needs {what}, so it {outcome}; }}\n{script}"


def as_root(script: str) -> str:
    return needing("root", '[ "$(id -u)" = 0 ]', script)


def with_history(script: str) -> str:
    test = " && ".join(f"git cat-file -e {commit}" for commit in RELEASES.values())
    deepened = f"{test} || {{ git fetch --quiet --unshallow; {test}; }}"
    return needing("the commits of earlier releases", deepened, script)


def with_oldest_postgres(script: str) -> str:
    """Root runs the server as `nobody`, who may not be let into the checkout."""
    install = """
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
chmod 755 "$folder"
(umask 022 && .ci/tools "$folder" postgres-13)
export WAYPOINT_POSTGRES_BIN="$folder/postgres-13/bin"
"""
    is_installed = '[ -x "$WAYPOINT_POSTGRES_BIN/initdb" ]'
    return install + needing("a conda to install PostgreSQL 13", is_installed, script)


def cases(name: str, selection: str, *needs: str, after: tuple[str, ...], cores: float) -> Stage:
    run = f'tests/cases/run {selection} --cores {cores} --logs "$LOGS/{name}"'
    script = as_root(f'WAYPOINT="$BUILT/quick/waypoint" {RELEASED_BINARIES} {run}')
    return Stage(name, script, needs=("tools", "build-quick", *needs), after=after, cores=cores)


def promises() -> Stage:
    """No other real nodes run beside it: steps have a low priority, and a starved one looks like a stall."""
    cores_each = max(4, CORES // len(PROMISE_PROFILES))
    script = as_root(
        'WAYPOINT="$BUILT/quick/waypoint" tests/promises/run --out "$LOGS/promises" --seed 1 '
        f"--minutes 0 --seconds 30 --cores-each {cores_each} --profiles {','.join(PROMISE_PROFILES)}"
    )
    return Stage("promises", script, needs=("tools", "build-quick"), after=ALL_BUILDS, cores=CORES)


def on_debug_build(name: str, script: str, *needs: str, cores: float = 2) -> Stage:
    """A stage that starts real nodes, which keep their assertions."""
    return Stage(name, script, needs=("build-debug", *needs), after=BUILDS, cores=cores)


def clippy(selection: str) -> Stage:
    script = f"cargo clippy {selection} --all-targets --locked -- -D warnings"
    return Stage("clippy", script, needs=("tools",), priority=Priority.IDLE)


def cargo_test(share: str) -> str:
    runner = """--config 'target."cfg(unix)".runner = ".ci/if-in-share"'"""
    return f"SHARE={share} cargo test --locked --no-fail-fast {runner}"


def stages_for_crate(crate: str, stages: dict[str, Stage]) -> list[Stage]:
    def package(folder: str) -> str:
        manifest = tomllib.loads(Path("crates", folder, "Cargo.toml").read_text())
        return f"-p {manifest['package']['name']}"

    tested = " ".join(map(package, [crate, *TESTED_THROUGH.get(crate, [])]))
    lints = clippy(f'{package(crate)} --target-dir "$WORK/clippy"')
    tests = Stage("test", f"cargo test {tested} --locked --no-fail-fast")
    return [*with_needs(["format", "patches"], stages), lints, tests]


def with_needs(names: list[str], stages: dict[str, Stage]) -> list[Stage]:
    wanted = set(names)
    for stage in reversed(stages.values()):
        if stage.name in wanted:
            wanted.update(stage.needs)
    return [stage for stage in stages.values() if stage.name in wanted]


def main() -> int:
    stages = {stage.name: stage for stage in all_stages()}
    crates = sorted(path.parent.name for path in Path("crates").glob("*/Cargo.toml"))
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    only = f"run only these, and what they need: {', '.join(stages)}"
    parser.add_argument("names", nargs="*", metavar="STAGE", help=only)
    parser.add_argument("--crate", choices=crates, help="run what a change to this crate needs")
    parser.add_argument("--quick", action="store_true", help=f"run only {', '.join(QUICK)}")
    options = parser.parse_args()
    if unknown := set(options.names) - stages.keys():
        parser.error(f"there is no stage {min(unknown)}. The stages are {', '.join(stages)}.")
    if sum(map(bool, (options.crate, options.names, options.quick))) > 1:
        parser.error("give only one of stages, --crate and --quick")
    if options.crate:
        chosen = stages_for_crate(options.crate, stages)
    elif options.quick:
        chosen = with_needs(QUICK, stages)
    else:
        chosen = with_needs(options.names or list(stages), stages)
        # Its caches take gigabytes, and nothing is built twice.
        os.environ.setdefault("CARGO_INCREMENTAL", "0")
    os.environ.update(BUILT=str(TARGET), WORK=str(WORK), LOGS=str(LOGS))
    os.environ["WAYPOINT_BINARY"] = f"{TARGET}/debug/waypoint"
    os.environ["PATH"] += f":{WORK}/tools/bin"
    return 0 if Pipeline(chosen, LOGS).run() else 1


if __name__ == "__main__":
    sys.exit(main())
