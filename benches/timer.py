#!/usr/bin/env python3
"""Times the night, launches, `list`, a plan and an S3 backup on loopback: timer.py prepare | old | new."""
import base64, json, os, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.request, zlib
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent.parent
INPUT, W = HERE / "inputs", str(Path("target/quick/waypoint").resolve())
ROWS, ROW = 150_000, 10_000
now = time.monotonic
MAIN = "def main(n):\n    return n\n"
PLAN = '''def plan(due):
    for n in range(500000):
        yield {"id": str(n), "place": "depot-" + str(n % 600), "args": [n], "labels": {"customer": "c" + str(n % 200000), "kind": "count"}}

'''


def digest(row):
    return zlib.crc32(f"{row['place']} {row['key']} {row['value']}".encode())


def prepare():
    INPUT.mkdir()
    (INPUT / "job.py").write_text(MAIN)
    (INPUT / "plan.py").write_text(PLAN + MAIN)
    with open(INPUT / "tiny", "w") as tiny, open(INPUT / "labelled", "w") as labelled:
        for n in range(2_000_000):
            line = {"id": str(n), "place": f"depot-{n % 600}", "args": [n]}
            if n < 200_000:
                print(json.dumps(line), file=tiny)
            print(json.dumps({**line, "labels": {"customer": f"c{n % 200_000}", "kind": "count"}}), file=labelled)
    total = 0
    with open(INPUT / "rows", "w") as file:
        for n in range(ROWS):
            row = {"place": f"depot-{n % 60}", "key": str(n), "value": base64.b64encode(os.urandom(ROW * 3 // 4)).decode()}
            total += digest(row)
            print(json.dumps(row), file=file)
    (INPUT / "digest").write_text(str(total))
    os.sync()


def say(text):
    print(text, flush=True)


def limited(seconds):
    left = min(seconds, END - now())
    if left < 1:
        raise RuntimeError("the run's time is up")
    return ["timeout", "-k", "2", f"{left:.0f}", W]


def run(seconds, *args, stdin=None, check=True):
    """Returns its seconds. Its output is in S/out."""
    with open(stdin or os.devnull) as source, open(S / "out", "w") as out, open(S / "err", "w") as err:
        began = now()
        code = subprocess.run([*limited(seconds), *map(str, args)], stdin=source, stdout=out, stderr=err).returncode
        took = now() - began
    if code and check:
        raise RuntimeError(f"{args[0]} exit {code} after {took:.0f}s, {count()} lines: {(S / 'err').read_text()[-170:]}")
    run.code = code
    return took


def count():
    with open(S / "out", "rb") as file:
        return sum(1 for _ in file)


def lines():
    with open(S / "out") as file:
        yield from map(json.loads, file)


def check_results(n):
    seen = []
    for it in lines():
        assert it["status"] == "done" and str(it["result"]) == str(it["id"]), it
        seen.append(it["result"])
    assert sorted(seen) == list(range(n)), f"{len(seen)} results"


@contextmanager
def cluster(name):
    directory = S / name
    os.environ["WAYPOINT_CLUSTER"] = str(directory)
    try:
        yield directory
    finally:
        del os.environ["WAYPOINT_CLUSTER"]
        for file in directory.glob("*.pid"):
            try:
                os.kill(int(file.read_text()), signal.SIGKILL)
            except (OSError, ValueError):
                pass
        time.sleep(0.5)
        shutil.rmtree(directory, ignore_errors=True)


def up(directory, places, port):
    run(25, "cluster", "up", directory, "--nodes", 5, "--places", places, "--base-port", port)


def night():
    flags = "--places 600 --state mix --visit money --total-rows 20000000 --clerks 6000 --errands 50 --seconds 12 --json"
    took = run(75, "night", *flags.split(), check=False)
    text = (S / "out").read_text()
    assert text.strip(), f"exit {run.code}: {(S / 'err').read_text()[-200:]}"
    it = json.loads(text)
    say(f"night: {it['hops_per_second']:.0f} hops/s, {it['per_hop']['cpu_us']:.0f} us/hop, violations {it['violations']}, "
        f"failures {it['failures']}, nodes {it['nodes']}, load {it['load_seconds']:.1f}s, wall {took:.0f}s, exit {run.code}")


def launch(name, n, seconds):
    sent = run(seconds, "launch", INPUT / "job.py", "--batch", "b", stdin=INPUT / name)
    (S / "out").rename(S / "acks")
    try:
        read = run(seconds, "results", "b", "--wait", "--check", "--expect", n)
    finally:
        say(f"{name} {n}: launch {sent:.2f}s = {n / sent:.0f}/s")
    with open(S / "acks", "rb") as file:
        assert len(set(file)) == n, "acks"
    check_results(n)
    say(f"  results {read:.2f}s, both {n / (sent + read):.0f}/s, checked")


def tiny():
    with cluster("tiny") as directory:
        up(directory, 600, 21000)
        launch("tiny", 200_000, 30)


def finding():
    with cluster("finding") as directory:
        up(directory, 600, 22000)
        launch("labelled", 2_000_000, 70)
        took = run(15, "list", "--label", "customer=c7", "--json")
        assert sorted(int(it["id"]) for it in lines()) == list(range(7, 2_000_000, 200_000)), "label matches"
        say(f"list --label: {took:.2f}s, 10 right")
        began = now()
        with subprocess.Popen([*limited(20), "list"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as listing:
            first = listing.stdout.readline()
            one = now() - began
            second = listing.stdout.readline()
            two = now() - began
            found = [first, second, *listing.stdout]
        say(f"list: line 1 {one:.2f}s, line 2 {two:.2f}s, all {now() - began:.1f}s, {len(found)} lines, "
            f"{len(set(found))} distinct, exit {listing.returncode}, first {b' '.join(first.split())[:30]}")


def plan():
    with cluster("plan") as directory:
        up(directory, 600, 23000)
        run(15, "schedule", "set", "s", INPUT / "plan.py", "--cron", "0 0 1 7 *")
        made = run(30, "schedule", "run", "s")
        batch = (S / "out").read_text().strip()
        read = run(50, "results", batch, "--wait", "--check", "--expect", 500_000)
        check_results(500_000)
        say(f"plan 500000: run {made:.2f}s + results {read:.2f}s = {500_000 / (made + read):.0f}/s, checked")


def filer(path, body=None):
    request = urllib.request.Request(f"http://127.0.0.1:26004{path}", body, {"Accept": "application/json"}, method="PUT" if body else "GET")
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5).read()


def stored(path):
    entries = json.loads(filer(f"{path}/?limit=1000"))["Entries"] or []
    return sum(stored(it["FullPath"]) if it["Mode"] >> 31 else it["FileSize"] for it in entries)


def backup():
    root = S / "weed"
    root.mkdir()
    identity = {"name": "tester", "credentials": [{"accessKey": "tester", "secretKey": "a-test-secret"}], "actions": ["Admin", "Read", "Write", "List"]}
    (root / "keys.json").write_text(json.dumps({"identities": [identity]}))
    command = [str(HERE / "s3/bin/weed"), f"-logdir={root}", "server", f"-dir={root}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1",
               "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=256", "-volume.max=64",
               "-volume.minFreeSpace=0", "-filer", "-s3", f"-s3.config={root}/keys.json", f"-filer.localSocket={root}/filer.sock", f"-s3.localSocket={root}/s3.sock"]
    for n, part in enumerate(["master", "volume", "filer", "s3"]):
        command += [f"-{part}.port={26000 + 2 * n}", f"-{part}.port.grpc={26001 + 2 * n}"]
    os.environ.pop("AWS_SESSION_TOKEN", None)
    os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="a-test-secret", AWS_REGION="us-east-1", AWS_ENDPOINT_URL="http://127.0.0.1:26006", AWS_ALLOW_HTTP="true")
    weed = subprocess.Popen(command, cwd=root, stdout=open(root / "log", "w"), stderr=subprocess.STDOUT)
    try:
        with cluster("old") as directory:
            up(directory, 60, 24000)
            loaded = run(40, "table", "load", "inventory", stdin=INPUT / "rows")
            until = min(now() + 25, END)
            while True:
                try:
                    filer("/buckets/depots/first", b"1")
                    socket.create_connection(("127.0.0.1", 26006), 1).close()
                    break
                except OSError as error:
                    assert now() < until, f"weed: {error} {(root / 'log').read_text()[-150:]}"
                    time.sleep(0.2)
            took = run(40, "backup", "s3://depots/monday")
            told = ((S / "out").read_text() + (S / "err").read_text()).strip()[-70:]
            try:
                size = stored("/buckets/depots/monday") / 1e6
            except Exception:
                size = float("nan")
            say(f"backup: {took:.2f}s, rows 1500 MB {1500 / took:.0f} MB/s, stored {size:.0f} MB {size / took:.0f} MB/s (load {loaded:.0f}s) {told!r}")
        with cluster("new") as directory:
            verified = run(30, "cluster", "restore", directory, "--from", "s3://depots/monday", "--nodes", 5, "--base-port", 25000)
            started = run(45, "cluster", "up", directory)
            took = verified + started
            say(f"restore: {verified:.2f}s + up {started:.2f}s, rows {1500 / took:.0f} MB/s, stored {size / took:.0f} MB/s")
            run(30, "table", "dump", "inventory")
            sums = [digest(it) for it in lines()]
            assert len(sums) == ROWS and sum(sums) == int((INPUT / "digest").read_text()), "restored rows differ"
            say("  restored rows checked")
    finally:
        weed.kill()
        weed.wait()
        shutil.rmtree(root, ignore_errors=True)
        for n, part in enumerate(["master", "volume", "filer", "s3"]):
            Path(f"/tmp/seaweedfs-{part}-grpc-{26001 + 2 * n}.sock").unlink(missing_ok=True)


if sys.argv[1] == "prepare":
    prepare()
else:
    steps, END = [night, tiny], now() + 87
    if sys.argv[1] == "new":
        # The order turns, so that a run that is out of time does not always lose the same step.
        with open(INPUT / "turns", "a") as turns:
            turn = turns.tell() % 3
            turns.write("x")
        more = [finding, plan, backup]
        steps, END = steps + more[turn:] + more[:turn], now() + 176
    with tempfile.TemporaryDirectory() as scratch:
        S = Path(scratch)
        for step in steps:
            try:
                step()
            except Exception as error:
                say(f"{step.__name__} FAILED: {error!r}"[:280])
