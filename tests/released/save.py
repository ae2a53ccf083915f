"""Saves killed clusters of a release: `save.py BINARY FOLDER [SCENE...]`. See README.md.

The scenes that begin under the release before need its binary in WAYPOINT_RELEASED.
"""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import corrections

HERE = Path(__file__).parent
# The stored map names the ports. Each scene has one of the blocks that `crates/local/src/ports.rs` hands out.
FIRST_PORT = 13760
PORTS_PER_BLOCK = 32
FIRST_BLOCKS = {"f37bc3b1": 0, "ca691e6b": 7, "b09fd284": 14, "a2461d4c": 24}
GATED = ["mail", "listen", "join", "serve", "nest", "carry"]
ALSO_GATED = ["stay", "approve", "unwind", "tidy", "tidy_by_child", "poll", "stopwatch", "copy_json", "copy_marked_json"]


def done(result, output=()):
    return {"status": "done", "result": result, "output": list(output)}


def failed(kind):
    return {"status": "failed", "error": {"type": kind}}


def outcome_of(kind, number):
    """What the source in agents.py says."""
    return {
        "quick": done(number * number, [f"line {number}"]),
        "fail": failed("ValueError"),
        "walk": done(f"depot-{(number + 19) % 5}", [f"hop {hop}" for hop in range(0, 20, 5)]),
        "call": done(list(range(1, 11))),
        "nap": done(True),
        "time_out": done(None),
        "mail": done([0, 1, 2, "sent"], ["before", "after"]),
        "listen": done([0, 1, 2]),
        "join": done("through"),
        "serve": done(["later", number]),
        "nest": done("through"),
        "carry": done(sum(range(3000))),
        "knock": done("depot-5"),
        "idle": failed("Cancelled"),
        "stay": done("through"),
        "stumble": done(number),
        "undo": failed("ValueError"),
        "approve": done(["first", "second"]),
        "order": done(f"/{number}"),
        "appointment": failed("Cancelled"),
        "pay": failed("Cancelled"),
        "unwind": failed("Cancelled"),
        "tidy": failed("Cancelled"),
        "tidy_by_child": failed("Cancelled"),
        "tidy_late": failed("Cancelled"),
        "poll": done("through"),
        "stopwatch": done(True),
        "copy_json": done(['{"a": [1, null]}', '"7"', None, '{"b": 2}']),
        "copy_marked_json": done(['{"a": [1, null]}', '"7"', "null", "[1, 2]", "0.10000000000000000001"]),
    }[kind]


def lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


class Cluster:
    def __init__(self, binary, root, nodes):
        self.binary, self.root, self.children = binary, root, []
        self.living = [f"n{index}" for index in range(nodes)]
        self.facts = {"batches": {}, "visits": 0}
        self.gated = 0

    def start(self, port):
        shape = ["--nodes", str(len(self.living)), "--places", "9", "--base-port", str(port)]
        self.run("cluster", "up", self.root, *shape)
        self.run("status", "--wait-healthy")
        self.service_port = port + PORTS_PER_BLOCK - 1
        shutil.copy(HERE / "agents.py", self.root)

    def spawn(self, *arguments):
        command = [self.binary, "--cluster", self.root, *arguments]
        pipe = subprocess.PIPE
        self.children.append(subprocess.Popen(command, cwd=HERE, stdin=pipe, stdout=pipe, text=True))
        return self.children[-1]

    def run(self, *arguments, text=""):
        child = self.spawn(*arguments)
        output, _ = child.communicate(text, timeout=60)
        assert child.returncode == 0, arguments
        return output

    def call(self, path, body):
        nodes = json.loads((self.root / "cluster.json").read_text())["map"]["nodes"]
        address = next(node["http_address"] for node in nodes if node["name"] in self.living)
        token = (self.root / "credentials/operator.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{address}/v1/{path}", data, headers)
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))

    def plan(self, batch, agents):
        """Notes what each (kind, number, home) must come to, and returns the input that launches them."""
        rows = [{"id": f"{k}-{n}-{home}", "place": f"depot-{home}", "args": [k, n]} for k, n, home in agents]
        outcomes = {row["id"]: outcome_of(*row["args"]) for row in rows}
        self.facts["batches"][batch] = {"input": lines(rows), "outcomes": outcomes}
        self.facts["visits"] += 20 * sum(kind == "walk" for kind, _, _ in agents)
        self.gated += sum(kind in GATED + ALSO_GATED for kind, _, _ in agents)
        return lines(rows)

    def launch(self, batch, agents, *options):
        name = batch.split("/")[-1]
        self.run("launch", "agents.py", "--batch", name, *options, text=self.plan(batch, agents))

    def await_row(self, place, key, value):
        read = {"operations": [{"get": {"key": key}}]}
        while self.call(f"places/{place}/tables/inventory", read)["answers"] != [{"value": value}]:
            time.sleep(0.05)

    def await_the_gate(self):
        self.await_row("depot-0", "at the gate", self.gated)

    def restart_with(self, binary):
        self.run("cluster", "down", self.root)
        self.binary = binary
        self.run("cluster", "up", self.root)
        self.run("status", "--wait-healthy")

    def kill(self, nodes):
        for node in list(nodes):
            os.kill(int((self.root / f"{node}.pid").read_text().split()[0]), signal.SIGKILL)
            self.living.remove(node)

    def pair_that_stops_a_place(self, among=range(1, 5), spared=0):
        """Two nodes without which one of these places stops, while the spared one and the map go on."""
        status = json.loads(self.run("status", "--json"))
        groups = [set(place["replicas"]) for place in status["places"]]
        keepers = {f"n{node}" for node in json.loads((self.root / "cluster.json").read_text())["map"]["keepers"]}
        for pair in map(set, itertools.combinations(self.living, 2)):
            if not pair <= groups[spared] and not pair <= keepers and any(pair <= groups[at] for at in among):
                return pair
        raise AssertionError("no pair will do")


def settle(cluster):
    """Work that has ended, or that waits for the test."""
    cluster.launch("ended", [(kind, number, number % 5) for kind in ["quick", "fail"] for number in range(10)])
    cluster.launch("waiting", [(kind, home, home) for kind in GATED for home in range(1, 5)])
    cluster.run("place", "set", "depot-5", "--capacity", "0")
    cluster.launch("refused", [("knock", 0, 1), ("quick", 7, 5)])
    cluster.launch("idle", [("idle", 2, 3)])
    cluster.launch("cancelled", [("idle", number, 1) for number in range(3)])
    cluster.run("cancel", "cancelled")
    cluster.launch("forgotten", [("quick", 1, 1)])
    cluster.run("results", "forgotten", "--wait")
    cluster.run("forget", "forgotten")
    cluster.facts["forgotten"] = cluster.facts["batches"].pop("forgotten")["input"]

    cluster.facts["token"] = cluster.run("token", "create", "ann").strip()
    cluster.facts["revoked_token"] = cluster.run("token", "create", "bob").strip()
    cluster.run("token", "revoke", "bob")
    cluster.launch("@ann/own", [("mail", 0, 3)], "--token", cluster.facts["token"])

    session = cluster.call("places/depot-1/sessions", {})["session"]
    write = {"operations": [{"add": {"key": "once", "amount": 5}}], "once": {"session": session, "number": 1}}
    cluster.call("places/depot-1/tables/inventory", write)
    cluster.facts["write"] = write
    cluster.run("table", "create", "prices")
    rows = [{"place": f"depot-{n % 5}", "key": f"sku-{n:03}", "value": {"note": "é" * n}} for n in range(200)]
    cluster.run("table", "load", "prices", text=lines(rows))
    cluster.facts["prices"] = rows

    launcher = cluster.spawn("launch", "agents.py", "--batch", "unfinished")
    text = cluster.plan("unfinished", [("quick", number, number) for number in range(4)])
    launcher.stdin.write(text.splitlines(keepends=True)[0])
    launcher.stdin.flush()
    launcher.stdout.readline()
    cluster.await_the_gate()


def stir(cluster):
    """Work that is still on its way when the nodes are killed."""
    timers = [(kind, 0, home) for kind in ["nap", "time_out"] for home in range(5)]
    movers = [(kind, number, number % 5) for kind in ["walk", "call"] for number in range(25)]
    cluster.launch("moving", timers + movers)


def checkpoint(cluster):
    """Makes every place log enough for a checkpoint, in a way that compresses well."""
    for value in ["x" * 750_000] * 3 + [None]:
        rows = [{"place": f"depot-{place}", "key": "filler", "value": value} for place in range(6)]
        cluster.run("table", "load", "manifests", text=lines(rows))
    time.sleep(1)


def logs(cluster):
    settle(cluster)
    cluster.launch("cancelling", [("idle", number, (number + 2) % 5) for number in range(5)])
    pair = cluster.pair_that_stops_a_place()
    stir(cluster)
    cluster.kill(pair)
    cluster.spawn("cancel", "cancelling")
    time.sleep(1)


def checkpoints(cluster):
    settle(cluster)
    cluster.kill(["n4"])
    checkpoint(cluster)
    cluster.launch("later", [(kind, 9, 2) for kind in GATED])
    stir(cluster)


def alone(cluster):
    settle(cluster)
    checkpoint(cluster)
    stir(cluster)


def retiring(cluster):
    settle(cluster)
    homed = [(kind, 0, home) for kind in ["quick", "fail", "mail", "carry"] for home in [6, 7]]
    cluster.launch("homed", [*homed, ("stay", 8, 1)])
    cluster.await_the_gate()
    cluster.run("place", "retire", "depot-6")
    assert cluster.call("places/depot-8/retire", {})["stage"] == "occupied"
    stir(cluster)
    while (stage := cluster.call("places/depot-7/retire", {})["stage"]) == "occupied":
        pass
    assert stage == "handing_over", stage
    cluster.facts["retired"] = ["depot-6", "depot-7", "depot-8"]


def handing_over(cluster):
    settle(cluster)
    cluster.launch("homed", [(kind, 0, 7) for kind in ["quick", "fail", "mail", "carry"]])
    cluster.await_the_gate()
    pair = cluster.pair_that_stops_a_place(among=[8], spared=7)
    stir(cluster)
    while (reply := cluster.call("places/depot-7/retire", {}))["stage"] == "occupied":
        pass
    assert reply["successor"] == "depot-8", reply
    assert any(cluster.call("map", None)["handover"] for _ in range(2000)), "it was missed: try again"
    cluster.kill(pair)
    time.sleep(2)
    assert cluster.call("map", None)["handover"], "it has ended: try again"
    cluster.facts["retired"] = ["depot-7"]


def losing(cluster):
    settle(cluster)
    homed = [(kind, 0, home) for kind in ["quick", "fail", "carry"] for home in [6, 7]]
    cluster.launch("homed", [*homed, ("idle", 6, 1), ("idle", 7, 1), ("idle", 7, 7)])
    outcomes = cluster.facts["batches"]["homed"]["outcomes"]
    outcomes.update({name: failed("PlaceLost") for name in outcomes if name.startswith("idle")})
    cluster.await_the_gate()
    time.sleep(0.5)
    cluster.run("place", "declare-lost", "depot-6", "--force")
    pair = cluster.pair_that_stops_a_place()
    stir(cluster)
    cluster.kill(pair)
    cluster.run("place", "declare-lost", "depot-7", "--force")


def reach_outside(cluster):
    """What format 13 added."""
    settle(cluster)
    port = cluster.facts["service_port"] = cluster.service_port
    shop = {"http": f"http://127.0.0.1:{port}", "headers": {"X-Key": "sesame"}}
    ledger = {"postgres": f"postgres://nobody@127.0.0.1:{port - 1}/none"}
    for name, binding in [("shop", shop), ("ledger", ledger)]:
        cluster.run("resource", "bind", name, "--no-check", text=lines([{"place": "depot-2", **binding}]))
    cluster.launch("calling", [("order", 2, 1), ("order", 3, 1)])
    cluster.launch("cancelling", [("appointment", 0, 1), ("pay", 0, 2)])
    cluster.launch("held", [("stumble", 1, 1), ("stumble", 2, 0), ("undo", 3, 3)], "--on-failure", "hold")
    cluster.run("results", "held", "--wait")
    cluster.launch("approving", [("approve", 0, 4)])
    for message in ['"first"', '"second"']:
        cluster.run("send", "approving", "approve-0-4", message)
    cluster.facts["readers_token"] = cluster.run("token", "create", "ann", "--role", "reader").strip()


@contextlib.contextmanager
def database(port):
    """A PostgreSQL server that trusts this machine. It refuses to run as root."""
    programs = max(Path("/usr/lib/postgresql").iterdir()) / "bin"
    with tempfile.TemporaryDirectory() as data:
        shutil.chown(data, "nobody")

        def run(program, *arguments):
            subprocess.run([programs / program, "-D", data, *arguments], user="nobody", cwd=data, check=True)

        run("initdb", "-Upostgres", "-Atrust", "-EUTF8", "--no-locale")
        run("pg_ctl", "start", "-o", f"-p {port} -k ''")
        try:
            yield f"postgres://postgres@127.0.0.1:{port}/postgres"
        finally:
            run("pg_ctl", "stop", "-mimmediate")


def rely_on_the_library(cluster):
    """Agents whose meaning a later release has changed for new programs: cleanups, clocks and JSON in SQL."""
    cluster.launch("unwinding", [("unwind", 3, home) for home in [1, 3]])
    cluster.await_row("depot-3", "asleep", 2)
    cluster.run("cancel", "unwinding")
    tidiers = ["tidy", "tidy_by_child", "tidy_late"]
    cluster.launch("tidying", [(kind, 4, home) for kind in tidiers for home in [0, 2]])
    is_0_3 = cluster.release == "b09fd284"
    # In 0.4, only `perf_counter` moves within a step.
    polls = [("poll", number, 1) for number in (range(4) if is_0_3 else [3])]
    cluster.launch("timing", polls + [("stopwatch", number, 1) for number in range(4)])
    with database(cluster.service_port - 2) as url:
        cluster.run("resource", "bind", "archive", text=lines([{"place": "depot-3", "postgres": url}]))
        cluster.launch("copying", [("copy_json" if is_0_3 else "copy_marked_json", 0, 1)])
        cluster.await_the_gate()


def back_up_in_motion(cluster):
    checkpoint(cluster)
    stir(cluster)
    cluster.run("backup", cluster.root / "backup")


def running(cluster):
    reach_outside(cluster)
    if cluster.release != "ca691e6b":
        rely_on_the_library(cluster)
    back_up_in_motion(cluster)


def unfinalized(cluster):
    reach_outside(cluster)
    cluster.restart_with(cluster.newest_binary)
    back_up_in_motion(cluster)


def finalized(cluster):
    reach_outside(cluster)
    cluster.restart_with(cluster.newest_binary)
    cluster.run("upgrade", "finalize")
    back_up_in_motion(cluster)


def correcting(cluster):
    cluster.run("place", "set", "depot-1", "--capacity", "0")
    (cluster.root / "late.py").write_text(corrections.LATE)
    cluster.facts["sources"] = {}
    for batch, body in corrections.BODIES.items():
        # Only ca691e6b ignores the limit, and so reaches the division.
        if batch == "limit" and cluster.release != "ca691e6b":
            continue
        source = cluster.facts["sources"][batch] = corrections.SOURCE.format(body=body)
        (cluster.root / "job.py").write_text(source)
        launch = lines([{"id": "0", "place": "depot-0", "args": [0]}])
        cluster.run("launch", cluster.root / "job.py", "--batch", batch, "--on-failure", "hold", text=launch)
        assert json.loads(cluster.run("results", batch, "--wait"))["status"] == "held", batch


def scheduling(cluster):
    """What format 15 added."""
    run = cluster.run
    shutil.copy(HERE / "planned.py", cluster.root)
    never = ["--cron", "0 0 29 2 *", "--zone", "Europe/London", "--place", "depot-1"]
    run("schedule", "set", "ended", "planned.py", *never, "--keep", "36500d")
    run("schedule", "set", "midway", "planned.py", *never, "--overlap", "skip", "--late-after", "1h")
    run("schedule", "set", "paused", "planned.py", "--cron", "* * * * *", "--on-failure", "hold")
    run("schedule", "pause", "paused")
    cluster.facts["token"] = run("token", "create", "ann").strip()
    run("schedule", "set", "own", "planned.py", *never, "--token", cluster.facts["token"])
    for second in range(1, 5):
        batch = run("schedule", "run", "ended", "--at", f"2020-01-01T00:00:0{second}Z").strip()
        run("results", batch, "--wait")
        if second < 4:
            run("forget", batch)
    run("schedule", "run", "midway", "--at", "2020-01-02T00:00:00Z")
    cluster.await_row("depot-0", "at the gate", 1)
    cluster.await_row("depot-2", "planned", 25)

    port = cluster.facts["service_port"] = cluster.service_port
    shop = {"place": "depot-2", "http": f"http://127.0.0.1:{port}", "rate": 5, "retry_on": [429]}
    run("resource", "bind", "shop", "--no-check", text=lines([shop]))
    orders = [{"id": f"{n}", "place": "depot-2", "args": [n, 1e9], "labels": {"n": f"{n}"}} for n in (2, 3)]
    run("launch", "planned.py", "--batch", "calling", text=lines(orders))
    checkpoint(cluster)
    run("backup", cluster.root / "backup")


BEGUN_EARLIER = [unfinalized, finalized]
SCENES = [logs, checkpoints, alone, retiring, losing, handing_over, running, *BEGUN_EARLIER, correcting, scheduling]


def save(binary, folder, scene):
    with tempfile.TemporaryDirectory() as temporary:
        root = Path(temporary) / "cluster"
        first_binary = os.environ["WAYPOINT_RELEASED"] if scene in BEGUN_EARLIER else binary
        cluster = Cluster(first_binary, root, 1 if scene in (alone, correcting) else 5)
        cluster.release, cluster.newest_binary = folder.name, binary
        block = FIRST_BLOCKS[folder.name] + SCENES.index(scene)
        cluster.start(FIRST_PORT + PORTS_PER_BLOCK * block)
        try:
            scene(cluster)
        finally:
            cluster.kill(cluster.living)
            for child in cluster.children:
                child.kill()
        time.sleep(0.5)
        (root / "facts.json").write_text(json.dumps(cluster.facts))
        archive = folder / f"{scene.__name__}.tar.xz"
        options = ["--sparse", "--sort=name", "--exclude=*.pid", "--exclude=*.log", "-I", "xz -9e"]
        subprocess.run(["tar", *options, "-cf", archive, "-C", root, "."], check=True)


if __name__ == "__main__":
    for each in SCENES:
        if each.__name__ in sys.argv[3:] or not sys.argv[3:]:
            save(Path(sys.argv[1]).absolute(), Path(sys.argv[2]).absolute(), each)
