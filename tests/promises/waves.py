"""The load of agents: batches that are launched, repeated, raced, cancelled, read and forgotten."""

import json
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import crew
import harness
import refusals
from harness import from_lines, to_lines
from history import now

AGENTS = Path(__file__).resolve().parent / "agents"
ANNS_TOKEN = ["token", "create", "ann", "--tables", "manifests"]
FATES = ["plain"] * 4 + [
    "repeat",
    "race",
    "stream",
    "forget",
    "cancel",
    "cancel some",
    "owner",
    "run",
]
FATES += ["killed launcher", "bad line"]


def idle_plan(place):
    return {"kind": "solo", "routes": [[[place, 0, "t", 0]]], "blocks": 0, "loud": False}


def first_places(launches):
    return sorted({launch["place"] for launch in launches})


class Waves:
    def __init__(self, nodes, places, history):
        self.nodes, self.places, self.history, self.settings = (
            nodes,
            places,
            history,
            nodes.settings,
        )
        self.under_way = {}  # The thread of each batch that should end soon.
        self.veterans = []
        self.inputs = {}  # What was first sent to each batch.
        self.kept, self.closed = [], []
        self.acknowledged = []  # Of batches that will never be forgotten.
        self.owner_token = nodes.command(*ANNS_TOKEN).strip()

    def rng(self, tag):
        return random.Random(f"{self.settings['seed']}/{tag}")

    def pending(self):
        self.under_way = {
            batch: thread for batch, thread in list(self.under_way.items()) if thread.is_alive()
        }
        return dict(self.under_way)

    # Plans

    def stop(self, rng, choices, is_large):
        nap = rng.choice([0] * 12 + [0.01, 0.2, 0.7 * is_large])
        work = (
            rng.choice([20_000, 20_000, 200_000])
            if rng.random() < self.settings["long_share"]
            else 0
        )
        return [rng.choice(choices), nap, rng.choice("tttq"), work]

    def plan(self, rng, is_doomed, has_keepsake, is_simple, only=None):
        # Some launches also go to places that have gone, and to the one that may be about to come.
        choices = only or self.places.lasting
        if not only and rng.random() < self.settings["roaming_share"]:
            choices = (
                4 * self.places.open()
                + list(self.places.stages)
                + [self.places.next_name(), "newest"]
            )
        kind = "solo" if is_simple else rng.choice(["solo"] * 5 + ["team", "talk", "nest", "brood"])
        is_large = rng.random() < self.settings["large_share"]
        length = rng.randint(3, 7) if is_large or kind != "solo" else rng.randint(10, 30)
        count = {"solo": 1, "team": 3, "brood": length + 1}.get(kind, 2)
        routes = [[self.stop(rng, choices, is_large) for _ in range(length)] for _ in range(count)]
        blocks = rng.randint(16, 256) if is_large else rng.choice([0] * 6 + [1, 6])
        plan = {
            "kind": kind,
            "routes": routes,
            "blocks": blocks,
            "loud": is_doomed or rng.random() < 0.1,
        }
        if is_doomed and rng.random() < 0.5:
            rng.choice(rng.choice(routes))[1] = 3600
        if kind == "solo" and not is_simple:
            plan["keepsake"] = has_keepsake
            if rng.random() < 0.1:
                plan |= {"loud": True, "ending": rng.choice(["raise", "memory"] * 15 + ["fuel"])}
        if kind == "brood":
            plan |= {
                "loud": True,
                "failing": [index for index in range(1, count) if rng.random() < 0.3],
            }
        return plan | {"letter": 300_000 if is_large else 60, "rounds": rng.randint(2, 8)}

    def launches(self, rng, batch, count, doomed=0, has_keepsake=False, is_simple=False, prefix=""):
        launches = []
        for index in range(count):
            plan, name = self.plan(rng, index < doomed, has_keepsake, is_simple), f"{batch}a{index}"
            launches.append(
                {"id": name, "place": rng.choice(self.places.open()), "args": [prefix + name, plan]}
            )
        return launches

    def program(self, batch, has_keepsake=False):
        """Each batch has a module of its own, which has to survive every move of the replicas that hold it."""
        folder = self.nodes.folder / "programs" / batch
        if not folder.exists():
            folder.mkdir(parents=True)
            shutil.copy(AGENTS / "rover.py", folder)
            (folder / "release.py").write_text(f"RELEASE = {batch!r}\n")
            (folder / "keepsake.py").write_text(
                (AGENTS / "keepsake.py").read_text() if has_keepsake else "Keepsake = None\n"
            )
        return folder / "rover.py"

    # Commands

    def launch_command(self, batch):
        return ["launch", self.program(batch), "--batch", batch, "--fuel", 30_000_000]

    def launch(self, role, batch, launches, token=None, **options):
        command = self.launch_command(batch)
        return [
            line["id"]
            for line in self.send(role, batch, command, launches, token, **options)["out"]
        ]

    def send(self, role, batch, command, launches, token=None, **options):
        if not options.get("is_rival"):
            self.inputs.setdefault(batch, (command, launches, token))
        options["places"] = first_places(launches)
        while True:
            done = self.nodes.run(
                role, *command, stdin=to_lines(launches), token=token, batch=batch, **options
            )
            if not refusals.has_given_up(done) or crew.aborted.wait(1):
                return done

    def send_again(self, batch):
        self.send("launch", batch, *self.inputs[batch], is_again=True)

    def read(self, batch, token=None):
        while True:
            done = self.nodes.run("results", "results", batch, "--wait", token=token, batch=batch)
            if not refusals.has_given_up(done) or crew.aborted.wait(1):
                return done
            self.send_again(batch)

    def reread(self, rng, batch, delay_s, may_fail):
        time.sleep(delay_s)
        self.nodes.run(
            "results",
            "results",
            batch,
            *rng.choice([[], ["--wait"]]),
            batch=batch,
            may_fail=may_fail,
        )

    def run(self, rng, batch):
        """`waypoint run` follows one traced launch. What it prints is recorded as if it were a line of `results`."""
        plan = self.plan(rng, False, False, False) | {"loud": True, "ending": None, "failing": []}
        launch = {"id": batch, "place": "depot-0", "args": [batch, plan]}
        dead_letters = len(plan["routes"][0]) * (plan["kind"] == "brood")

        def as_outcome(text):
            *output, result = text.splitlines() or [""]
            outcome = {
                "id": batch,
                "status": "done",
                "output": output,
                "failures": [],
                "dead_letters": dead_letters,
            }
            return [outcome | {"result": json.loads(result)}] if result.startswith("{") else []

        self.history.write("wave", batch=batch, fate="run", launches=[launch], rivals=[])
        args = ["run", self.program(batch), *map(json.dumps, launch["args"]), "--fuel", 30_000_000]
        stops = sorted({stop[0] for route in plan["routes"] for stop in route})
        self.nodes.run("results", *args, parse=as_outcome, batch=batch, places=stops)

    def stream(self, rng, batch, launches, suspended_s=0):
        """Feeds a `launch` slowly. A `results --wait` that begins meanwhile has to print every outcome."""
        args = [*self.launch_command(batch), "--cluster", self.nodes._config]
        self.inputs[batch] = args, launches, None
        with tempfile.TemporaryFile() as err:
            began, streams = (
                now(),
                {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": err},
            )
            client = harness._start([harness.binary(), *args], bufsize=0, **streams)
            client.stdin.write(to_lines(launches[:1]).encode())
            first = client.stdout.readline()
            # Until a launch is acknowledged, the batch need not exist.
            reader = crew.start(lambda: first and self.read(batch))
            if suspended_s:
                self.nodes.note("suspend launcher", batch)
                client.send_signal(signal.SIGSTOP)
                time.sleep(suspended_s)
                client.send_signal(signal.SIGCONT)
            try:
                for launch in launches[1:]:
                    time.sleep(rng.choice([0] * 8 + [0.3, 1]))
                    client.stdin.write(to_lines([launch]).encode())
            except BrokenPipeError:
                pass
            out = (first + client.communicate()[0]).decode()
            is_broken = "error: the token " in harness._text(err) and self.nodes.met_the_growth(
                began
            )
            done = self.nodes.record(
                "launch",
                args,
                began,
                client.returncode,
                out,
                harness._text(err),
                from_lines,
                {"batch": batch, "is_broken": is_broken, "places": first_places(launches)},
            )
            harness._end([client])
        reader.join()
        if refusals.has_given_up(done) or is_broken:
            self.send_again(batch)
            self.read(batch)

    def break_off(self, batch, launches, is_killed):
        """A launcher is killed, or meets a bad line. Says whether it had a launch acknowledged first."""
        args, began = [*self.launch_command(batch), "--cluster", self.nodes._config], now()
        streams = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.DEVNULL,
        }
        client = harness._start([harness.binary(), *args], bufsize=0, **streams)
        client.stdin.write(to_lines(launches).encode())
        first = client.stdout.readline()
        if is_killed:
            client.kill()
        out = (first + client.communicate(b"not JSON\n")[0]).decode()
        self.nodes.record(
            "launch",
            args,
            began,
            client.returncode,
            out,
            "",
            from_lines,
            {"batch": batch, "is_broken": True},
        )
        harness._end([client])
        return bool(first)

    def impostors(self, rng, batch, ids):
        places = [rng.choice(self.places.open()) for _ in ids]
        return [
            {"id": name, "place": place, "args": [f"impostor-{name}", idle_plan(place)]}
            for name, place in zip(ids, places)
        ]

    def reopen(self, rng):
        """Launches old ids and new ones under a name that was cancelled or forgotten. None of them may run."""
        batch, is_forgotten = rng.choice(self.closed)
        ids = [f"{batch}a{rng.randrange(2 * self.settings['wave_size'])}"]
        self.launch("reopen", batch, self.impostors(rng, batch, ids), is_forgotten=is_forgotten)

    def inspect_failures(self, batch, reading, token):
        for outcome in [each for each in reading["out"] if each["status"] == "failed"][:1]:
            if outcome["error"]["type"] in ("ValueError", "BudgetExceeded"):
                args = ["inspect", batch, outcome["id"], "--full", "--json"]
                self.nodes.run(
                    "inspect", *args, token=token, parse=trail_in, batch=batch, id=outcome["id"]
                )

    # Batches

    def wave(self, number):
        rng, batch, size = self.rng(f"wave/{number}"), f"w{number}", self.settings["wave_size"]
        fate, has_keepsake = (
            FATES[number] if number < len(FATES) else rng.choice(FATES),
            number % 7 == 0,
        )
        doomed, token = (
            {"cancel": size, "cancel some": 3}.get(fate, 0),
            self.owner_token if fate == "owner" else None,
        )
        self.program(batch, has_keepsake)
        if fate == "run":
            return self.run(rng, batch)
        launches = self.launches(rng, batch, size, doomed, has_keepsake, is_simple=fate == "race")
        rivals = (
            self.launches(rng, batch, size, is_simple=True, prefix="rival-")
            if fate == "race"
            else []
        )
        self.history.write("wave", batch=batch, fate=fate, launches=launches, rivals=rivals)
        if fate == "stream":
            return self.stream(rng, batch, launches)
        if fate in ("killed launcher", "bad line") and self.break_off(
            batch, launches[: rng.randint(1, size - 1)], fate == "killed launcher"
        ):
            self.nodes.run("early results", "results", batch, "--wait", batch=batch)
            if rng.random() < 0.5:
                self.nodes.run("operate", "close", batch, parse=str.splitlines)
                self.nodes.run(
                    "early results", "results", batch, "--wait", "--expect", size, batch=batch
                )
                return self.nodes.run("results", "results", batch, "--wait", batch=batch)
        rival = (
            crew.start(lambda: self.launch("launch", batch, rivals, is_rival=True))
            if rivals
            else None
        )
        acknowledged = self.launch("launch", batch, launches, token)
        if fate == "plain":
            self.acknowledged += [(batch, name) for name in acknowledged[:3]]
        time.sleep(rng.random() * rng.random())
        if fate == "race":
            rival.join()
        elif fate == "repeat" and acknowledged:
            self.launch("repeat", batch, self.impostors(rng, batch, acknowledged))
            self.send_again(batch)
        elif fate == "cancel":
            self.nodes.run(
                "cancel", "cancel", batch, batch=batch, ids=[launch["id"] for launch in launches]
            )
        elif fate == "cancel some":
            for name in {launch["id"] for launch in launches[:doomed]} & set(acknowledged):
                self.nodes.run("cancel", "cancel", batch, name, batch=batch, ids=[name])
        self.inspect_failures(batch, self.read(batch, token), token)
        if fate == "forget" or (fate == "cancel" and rng.random() < 0.5):
            # A reading that races with `forget` may fail, but must not pass off a part as the whole.
            reader = crew.start(self.reread, rng, batch, rng.random() / 20, True)
            if self.nodes.run("forget", "forget", batch, batch=batch)["status"] == 0:
                self.closed.append((batch, True))
            reader.join()
        elif fate == "cancel":
            self.closed.append((batch, False))
        else:
            self.kept.append((batch, token))
            if fate == "plain":
                self.reread(rng, batch, 0, False)
        if self.closed and rng.random() < 0.3:
            self.reopen(rng)

    def suspended_wave(self):
        rng, batch = self.rng("suspended"), "suspended"
        launches = self.launches(rng, batch, 12, is_simple=True)
        self.history.write("wave", batch=batch, fate="stream", launches=launches, rivals=[])
        self.stream(rng, batch, launches, suspended_s=12)

    def solo_wave(self, batch, routes):
        """Launches an agent for each route, at its first place. Returns the thread that reads the batch."""
        launches = []
        for index, route in enumerate(routes):
            plan = {"kind": "solo", "routes": [route], "blocks": 0, "loud": False}
            launches.append(
                {"id": f"{batch}a{index}", "place": route[0][0], "args": [f"{batch}a{index}", plan]}
            )
        self.history.write("wave", batch=batch, fate="plain", launches=launches, rivals=[])
        self.launch("launch", batch, launches)
        return crew.start(self.read, batch)

    def veteran_wave(self):
        """They sleep through most of the run, and for longer than unused code is kept."""
        rng, batch = self.rng("veterans"), "veterans"
        launches = self.launches(rng, batch, 12, is_simple=True)
        for index, launch in enumerate(launches):
            launch["args"][1]["loud"] = index % 2 == 0
            launch["args"][1]["routes"][0][1] = [
                rng.choice(self.places.lasting),
                0.8 * self.settings["seconds"],
                "t",
                0,
            ]
        self.history.write("wave", batch=batch, fate="plain", launches=launches, rivals=[])
        self.launch("launch", batch, launches)
        self.read(batch)

    def flood(self, number):
        rng, batch, places = self.rng(f"flood/{number}"), f"f{number}", self.places.lasting
        sizes = [0, 2000, 2000, 5000, 8000] * 10 + [70_000]
        runners = [
            [rng.getrandbits(31), 20, 1 + rng.choice(sizes)]
            for _ in range(self.settings["flood_size"])
        ]
        self.history.write("flood", batch=batch, places=places, runners=runners)
        launches = [
            {
                "id": str(index),
                "place": places[index % len(places)],
                "args": [batch, *runner, places],
            }
            for index, runner in enumerate(runners)
        ]
        command = ["launch", AGENTS / "runner.py", "--batch", batch]
        self.send("launch", batch, command, launches)
        self.read(batch)
        self.nodes.run("forget", "forget", batch, batch=batch)

    def keep_launching(self, stop):
        self.veterans.append(crew.start(self.veteran_wave))
        waves = floods = 0
        while not stop.wait(self.settings["wave_gap_s"]):
            pending = self.pending()
            if sum(batch[0] == "w" for batch in pending) < self.settings["waves_max"]:
                self.under_way[f"w{waves}"] = crew.start(self.wave, waves)
                waves += 1
            if sum(batch[0] == "f" for batch in pending) < self.settings["floods_max"]:
                self.under_way[f"f{floods}"] = crew.start(self.flood, floods)
                floods += 1

    def canary(self, tag):
        """A small batch that visits every lasting place. It has to end while a tolerable fault still holds."""
        batch, places = f"c{tag}", self.places.lasting
        plan = {
            "kind": "solo",
            "routes": [[[place, 0, "t", 0] for place in places]],
            "blocks": 1,
            "loud": False,
        }
        launches = [
            {"id": f"{batch}a{index}", "place": place, "args": [f"{batch}a{index}", plan]}
            for index, place in enumerate(places[:8])
        ]
        self.history.write("wave", batch=batch, fate="plain", launches=launches, rivals=[])
        self.launch("launch", batch, launches)
        self.read(batch)

    def launch_signers(self, tag, places):
        """Agents that sleep, tour these places, and leave a row at the last. Returns the (place, key) of those rows."""
        rng, batch, launches = self.rng(f"signers/{tag}"), f"b{tag}", []
        for index in range(12):
            plan, name = (
                self.plan(rng, False, False, False, places) | {"signs": True, "ending": None},
                f"{batch}a{index}",
            )
            plan["routes"][0][0][1] = 3
            launches.append({"id": name, "place": rng.choice(places), "args": [name, plan]})
        self.history.write("wave", batch=batch, fate="plain", launches=launches, rivals=[])
        self.launch("launch", batch, launches)
        return [
            (launch["args"][1]["routes"][0][-1][0], f"signed-{launch['id']}") for launch in launches
        ]

    def release(self):
        """Launches a new version in a quiet cluster, and records how often code was fetched."""

        def fetches():
            return self.nodes.status()["totals"]["code_fetches"]

        before = fetches()
        self.canary("release")
        self.history.write(
            "release", fetches=fetches() - before, nodes=len(self.nodes.nodes), modules=3
        )


def trail_in(text):
    """Keeps only the variable `trail` of a whole state, which can be megabytes."""
    state = ((json.loads(text).get("outcome") or {}).get("state") or {}) if text.strip() else {}
    trails = [
        frame["variables"]["trail"]
        for frame in state.get("frames", ())
        if "trail" in frame["variables"]
    ]
    return [
        {
            "complete": state.get("complete"),
            "trails": trails,
            "unreachable": json.loads(text or "{}").get("unreachable"),
        }
    ]
