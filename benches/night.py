#!/usr/bin/env python3
"""Measures the night against its goals, and prints one line for each measurement.

    cargo build --release && benches/night.py             all of them, in about half an hour
    benches/night.py --seconds 10 4k hub talk             only these, and briefly

A measurement that is relative to a top rate runs that first, once. Every answer of every night is
checked, and a wrong night ends the script. See docs/night.md for what the figures mean.
"""

import argparse
import functools
import json
import statistics
import subprocess
import sys
from pathlib import Path

SMALL = "--state 4KiB"
MIX = "--state mix"
GIB = 1 << 30
# The first seconds of a night fill the cluster, and the last drain it.
RAMP_SECONDS = 3
FAULT_EVERY_SECONDS = 12


@functools.cache
def night(flags, seconds=None):
    command = [options.binary, "night", "--json", *flags.split()]
    command += [f"--nodes={options.nodes}", f"--places={options.places}"]
    counted = options.agents and not seconds
    command += [f"--agents={options.agents}" if counted else f"--seconds={seconds or options.seconds}"]
    ran = subprocess.run(command, capture_output=True, text=True)
    if ran.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{ran.stderr[-2000:]}\n{ran.stdout[:4000]}")
    if options.keep:
        with open(options.keep, "a") as file:
            file.write(ran.stdout)
    return json.loads(ran.stdout)


def steady(summary, series):
    """The part of a timeline in which agents were being launched."""
    whole = summary[series]
    return whole[RAMP_SECONDS : int(summary.get("launch_seconds") or -1)] or whole


def steady_rate(summary):
    return statistics.mean(steady(summary, "hops_by_second"))


def speed(summary, against=None):
    text = f"{summary['hops_per_second']:,.0f} hops/s, {steady_rate(summary):,.0f} while launching"
    if against:
        text += f" ({steady_rate(summary) / steady_rate(night(against)):.0%} of the top rate)"
    return f"{text}, {summary['per_hop']['cpu_us']:.0f} µs of CPU a hop"


def hop_times(summary):
    band = "{band}: p50 {p50_ms:.1f}, p99 {p99_ms:.1f}, max {max_ms:.0f} ms"
    return "; ".join(band.format(**times) for times in summary["hop_times"])


def footprint(summary):
    """The most that was in use in each third of the night."""

    def thirds(series):
        values = steady(summary, series)
        parts = [values[len(values) * i // 3 : len(values) * (i + 1) // 3] for i in range(3)]
        return "/".join(f"{max(part, default=0) / GIB:.1f}" for part in parts)

    memory, disk = thirds("memory_bytes_by_second"), thirds("disk_in_use_bytes_by_second")
    return f"memory {memory} GiB, disk {disk} GiB"


def top(flags):
    summary = night(flags)
    return f"{speed(summary)}; {hop_times(summary)}"


def held(flags):
    summary = night(flags, options.held_seconds)
    slowest = min(steady(summary, "hops_by_second"))
    return f"{speed(summary)}; slowest second {slowest:,}; {footprint(summary)}"


def disk_bound():
    summary = night(f"{MIX} --measure-disk")
    bound = summary["disk_bound"]
    return (
        f"{speed(summary)}; {bound['share_reached']:.0%} of the bound of "
        f"{bound['hops_per_second']:,.0f} at {bound['synced_bytes_per_second'] / GIB:.2f} GiB/s; "
        f"{summary['disk_bytes_per_state_byte']:.2f} bytes written for each of state"
    )


def variant(base, flags):
    summary = night(f"{base} {flags}")
    return f"{speed(summary, against=base)}; {hop_times(summary)}"


def paced(flags, rate):
    summary = night(f"{flags} --rate {rate:.0f}")
    return f"asked {rate:,.0f}: {speed(summary)}; {hop_times(summary)}"


def faults(flag):
    flags = f"{SMALL} --rate {options.pace} {flag} {FAULT_EVERY_SECONDS}"
    summary = night(flags, max(options.seconds, 2 * FAULT_EVERY_SECONDS - 1))

    def each(figure):
        return "/".join(f"{crash[figure]:.2f}" for crash in summary["crashes"])

    return (
        f"longest hop {each('stall_seconds')} s while down, "
        f"{each('return_stall_seconds')} s after the return; {speed(summary)}"
    )


def killed(flags):
    summary = night(f"{flags} --crash-every 10", max(options.seconds, 20))
    return f"{speed(summary)}; longest stall {summary['longest_stall_seconds']:.2f} s"


def live(flags):
    summary = night(f"{flags} --clerks 6000 --errands 50")
    clerks, errands = summary["clerk_times"], summary["errand_times"]
    return (
        f"{speed(summary)}; at the busiest depot p99 {clerks['reads_at_busiest']['p99_ms']:.0f} ms "
        f"to read, {clerks['writes_at_busiest']['p99_ms']:.0f} to write; "
        f"errands p50 {errands['p50_ms']:.1f}, p99 {errands['p99_ms']:.0f} ms"
    )


def idle_errands():
    times = night(f"{SMALL} --rate 100 --errands 50")["errand_times"]
    return "on an idle cluster p50 {p50_ms:.1f}, p99 {p99_ms:.1f} ms".format(**times)


def large_tables():
    base = f"{SMALL} --total-rows 700000"
    summary = night(f"{SMALL} --total-rows {options.total_rows}")
    loading = options.total_rows / summary["load_seconds"]
    return f"{speed(summary, against=base)}; loaded {loading:,.0f} rows/s; {footprint(summary)}"


def overload(flags):
    summary = night(f"{flags} --rate {3 * steady_rate(night(flags)):.0f}", 3 * options.seconds)
    return f"{speed(summary, against=flags)}; {footprint(summary)}"


MEASUREMENTS = {
    "4k": lambda: top(SMALL),
    "4k-held": lambda: held(SMALL),
    "4k-batches": lambda: held(f"{SMALL} --batch-size 50000"),
    "mix": lambda: top(MIX),
    "disk": disk_bound,
    "4k-records": lambda: variant(SMALL, "--shape records"),
    "mix-records": lambda: variant(MIX, "--shape records"),
    "4m-records": lambda: variant("--state 4MiB --in-flight 32", "--shape records"),
    "4k-paced": lambda: paced(SMALL, options.pace),
    "mix-paced": lambda: paced(MIX, steady_rate(night(MIX)) / 2),
    "kill": lambda: faults("--crash-every"),
    "freeze": lambda: faults("--freeze-every"),
    "4k-overload": lambda: overload(SMALL),
    "mix-overload": lambda: overload(MIX),
    "uniform": lambda: variant(SMALL, "--skew 0"),
    "hub": lambda: variant(SMALL, "--hub 0.33"),
    "rows": lambda: variant(SMALL, "--rows 1000000"),
    "talk": lambda: variant(SMALL, "--talk"),
    "alone": lambda: top(f"{SMALL} --in-flight 1"),
    "integer": lambda: speed(night("--visit integer")),
    "integer-kill": lambda: killed("--visit integer"),
    "scans": lambda: speed(night("--visit integer --no-compute")),
    "money": lambda: speed(night("--visit money")),
    "money-live": lambda: live("--visit money"),
    "4k-live": lambda: live(SMALL),
    "errands": idle_errands,
    "tables": large_tables,
    "postgres": lambda: speed(night(f"{SMALL} --postgres")),
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("names", nargs="*", help=f"any of: {' '.join(MEASUREMENTS)}")
    binary = Path(__file__).resolve().parent.parent / "target/release/waypoint"
    parser.add_argument("--binary", default=str(binary))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--places", type=int, default=600)
    parser.add_argument("--seconds", type=int, default=20, help="of launching, in each night")
    parser.add_argument("--agents", type=int, help="in each night, in place of --seconds")
    parser.add_argument("--total-rows", type=int, default=20_000_000, help="in tables")
    parser.add_argument("--held-seconds", type=int, default=300, help="in 4k-held and 4k-batches")
    parser.add_argument("--pace", type=int, default=40_000, help="hops/s in 4k-paced, kill, freeze")
    parser.add_argument("--keep", metavar="FILE", help="append each night's JSON to this")
    parsed = parser.parse_args()
    if unknown := set(parsed.names) - set(MEASUREMENTS):
        parser.error(f"no such measurement: {', '.join(sorted(unknown))}")
    return parsed


if __name__ == "__main__":
    options = parse_options()
    for name in options.names or MEASUREMENTS:
        print(f"{name:<13}{MEASUREMENTS[name]()}", flush=True)
