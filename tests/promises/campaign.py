"""The whole check: as many runs at once as there are cores for, until every profile has run and the time is up."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

from profiles import DOCTORED, OTHER_BINARIES, PROFILES
from verdict import Verdict

LONGEST_RUN_S = (
    410  # So that on 32 cores the whole check, which begins runs for 8 minutes, ends within 15.
)


def share_cores(options):
    cores = sorted(os.sched_getaffinity(0))
    count = max(1, len(cores) // options.cores_each)
    return [
        cores[len(cores) * index // count : len(cores) * (index + 1) // count]
        for index in range(count)
    ]


def run(options):
    shares, total, failures = share_cores(options), Verdict(), []
    profiles = options.profiles or [name for name in PROFILES if name != "calm"]
    for profile, variable in OTHER_BINARIES.items():
        if not options.profiles and variable not in os.environ:
            print(f"The profile `{profile}` is SKIPPED, because {variable} names no binary.")
            profiles.remove(profile)
    jobs = zip(
        itertools.chain([] if options.profiles else ["calm"], itertools.cycle(profiles)),
        itertools.count(options.seed),
    )
    end, lock = time.monotonic() + 60 * options.minutes, threading.Lock()

    def work(share):
        while True:
            with lock:
                profile, seed = next(jobs)
            if time.monotonic() > end and seed >= options.seed + len(options.profiles or PROFILES):
                return
            began = time.monotonic()
            status, summary, text = run_one(options, share, profile, seed)
            with lock:
                total.add(summary, f"{profile}-{seed}")
                failures.extend([f"{profile}-{seed}"] * (status not in (0, 1)))
                print(f"{profile}-{seed}: {time.monotonic() - began:.0f} s, {text}", flush=True)

    workers = [threading.Thread(target=work, args=(share,)) for share in shares]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    total.show()
    if failures:
        print(f"the check itself failed in {failures}")
    return 1 if total.violations else 2 if failures else 0


def run_one(options, cores, profile, seed, bug=""):
    command = [
        "taskset",
        "-c",
        ",".join(map(str, cores)),
        "timeout",
        "-s",
        "KILL",
        LONGEST_RUN_S,
        sys.executable,
        sys.argv[0],
    ]
    command += [
        "--profile",
        profile,
        "--seed",
        seed,
        "--out",
        options.out,
        "--set",
        json.dumps(options.set),
    ]
    command += ["--doctor"] * (profile in DOCTORED or options.doctor)
    for flag in ("seconds", "nodes"):
        command += [f"--{flag}", getattr(options, flag)] if getattr(options, flag) else []
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # PostgreSQL runs as another user.
        done = subprocess.run(
            list(map(str, command)),
            capture_output=True,
            text=True,
            check=False,
            env=os.environ | {"TMPDIR": folder, "WAYPOINT_PLANTED": bug},
        )
    path = options.out / f"{profile}-{seed}.jsonl"
    if not path.with_suffix(".verdict").exists():
        return 2, Verdict().summary(), f"the check itself failed: {done.stderr[-1500:]}"
    summary = json.loads(path.with_suffix(".verdict").read_text())
    text = ", ".join(
        f"{summary['totals'].get(name, 0):,} {name}"
        for name in ("launches", "hops", "faults and changes")
    )
    text += f"; {done.stdout.splitlines()[-1]}" * ("--doctor" in command)
    if done.returncode == 0 and not options.keep:
        path.unlink()
        shutil.rmtree(path.with_suffix(".logs"))
    elif summary["violations"]:
        text += f"; BROKEN: {', '.join(summary['violations'])}; see {path}"
    if done.returncode not in (0, 1):
        text += f"; the check itself failed: {done.stderr[-1500:]}"
    return done.returncode, summary, text
