"""The faults behind known bugs, and behind limits that the documents admit. Each is within the customer's promise."""

import contextlib
import json
import shutil
import time

import crew
import harness
from damage import flip_a_byte
from episodes import CALM_S, Episodes, json_line
from loads import batches

PAUSE_S = 20  # Longer than `node remove` waits for a silent node.


class KnownLimits(Episodes):
    def run(self):
        for name in self.settings["known_limits"]:
            self.count += 1
            self.history.write("episode", acts=[name])
            getattr(self, name)()

    def _replicas(self):
        """Those of one place, with its leader first."""
        place = next(place for place in self.whole["places"] if place["name"] == "depot-3")
        return sorted(place["replicas"], key=lambda node: node != place["leader"])

    def suspended_launch(self):
        self.settle([crew.start(self.waves.suspended_wave)])

    def revoked_then_restored(self):
        """A node confirms a revocation, and comes back with an older disk. At first only clients reach it."""
        args = ["token", "create", "rob", "--tables", "manifests"]
        token = self.nodes.run("grant", *args, parse=str.split, owner="rob")["out"][0]
        self.copy_disk()
        self.heal()
        self.nodes.insist("revoke", "token", "revoke", "rob", parse=str.splitlines, owner="rob")
        node, about = (
            self.old_disk,
            {"token": token, "owner": "rob", "is_allowed": True, "keep": lambda _: []},
        )

        def try_token():
            for path in ["map", "places/depot-0/tables/manifests?limit=1"] * 4:
                self.nodes.ask("token", node, "GET", path, **about)
                time.sleep(0.1)

        with self.storm.isolate(node, "drop"):
            self._roll_back()
            try_token()
        try_token()
        self.heal()

    def added_while_cut_off(self):
        """A place is added while another's nodes are cut off. Agents there then wake, and ask for `places()`."""
        home = self._place_beside_the_map()
        if home is None:
            return
        routes = [[[home["name"], nap, "t", 0], ["newest", 0, "t", 0]] for nap in range(4, 40, 2)]
        reader = self.waves.solo_wave("wakers", routes)
        outside = [node for node in self.nodes.nodes if node not in home["replicas"]]
        links = [(node, other) for node in home["replicas"] for other in outside]
        with self.storm.cut("split", links + [link[::-1] for link in links], "drop"):
            time.sleep(3)
            adding = crew.start(self.add_place)
            crew.finish([adding], 30)
            time.sleep(4)
        self.expect("acts", crew.finish([adding], CALM_S), "`place add` did not return")
        self.heal()
        self.settle([reader])

    def _place_beside_the_map(self):
        """One whose nodes the metadata group can do without."""
        keepers = set(self.metadata_group(self.nodes.nodes[0])[0])
        return next(
            (place for place in self.whole["places"] if len(keepers & set(place["replicas"])) < 2),
            None,
        )

    def home_lost_with_messages(self):
        """Launches are sent a value, and their home is lost while most of them have yet to ask for it."""
        home, away = self._expendable("losing"), self.places.lasting
        launches = [
            {"id": f"m{nap}", "place": home, "args": [self.rng.choice(away), nap]}
            for nap in range(0, 24, 2)
        ]
        batch = batches.Batch(self.nodes, "mail", "latecomer.py", launches)

        def is_sent(name):
            args = ["send", "mail", name, json.dumps(name)]
            return self.nodes.run("mail send", *args, parse=str.splitlines)["status"] == 0

        sent = list(filter(is_sent, batch.ids))
        self.nodes.note("place declare-lost", home)
        self.declare_lost(home)
        self.heal()
        done = self.nodes.run("mail results", "results", "mail", "--wait", timeout_s=CALM_S)
        answers = {outcome["id"]: batches.answer(outcome) for outcome in done["out"]}
        wrong = {it: answers.get(it) for it in sent if answers.get(it) not in (it, "PlaceLost")}
        text = f"of {len(sent)} launches that were sent a value, these neither got it nor failed: {wrong}"
        self.expect("mail", bool(sent) and not wrong, text)

    def restart_with_a_wrong_clock(self):
        """Every node restarts while agents sleep, and one comes back with its clock a day ahead."""
        # Each is a batch of its own, because only the end of a reading shows how long a sleep took.
        readers = [
            self.waves.solo_wave(f"sleeper{place[6:]}", [[[place, 25, "t", 0]]])
            for place in self.places.lasting
        ]
        time.sleep(2)
        with self.storm.kill_all(None):
            self.nodes.note("set clock", "n0", "86400")
            self.nodes.set_clock("n0", 86_400)
        self.heal()
        self.settle(readers)

    def dead_and_restart(self):
        dead, other, _ = self._replicas()
        self.lasting.tolerate(
            "death of one node, with a restart of another", self.storm.kill(dead), [other]
        )

    def restart_beside_a_death(self):
        """Two replicas are killed at once, and only one returns. Its bookmark shows that it has lost nothing."""
        dead, other, _ = self._replicas()

        @contextlib.contextmanager
        def fault():
            with self.storm.kill(dead):
                self.storm.strike("kill", other, 0)
                yield

        self.lasting.tolerate("death beside a restart", fault(), what="bookmark")

    def commands_beside_a_mute_node(self):
        """There are so many that one would ask it five times in a row, if each try went to any node."""

        def list_tables():
            self.nodes.run("extra table", "table", "list", parse=str.splitlines)

        def work():
            commands = []
            while len(commands) < 800 and not crew.aborted.wait(0.02):
                commands.append(crew.start(list_tables))
            crew.finish(commands, CALM_S)

        self.lasting.tolerate("mute node", self.storm.mute("n1", "drop"), work=work)

    def disk_hung(self):
        self.lasting.tolerate("hung disk", self.storm.hang_disk(self._replicas()[0]), what="disk")

    def disk_full(self):
        self.lasting.tolerate("full disk", self.nodes.filled(self._replicas()[0]), what="disk")

    def disk_damaged(self):
        """Every sorted file of a running node goes bad. It has to notice that, and to recover by itself."""
        node = self._replicas()[0]
        data = self.nodes._data(node)

        def damage_until_noticed():
            while not any(data.glob("damaged-*")) and not crew.aborted.wait(1):
                for path in set(data.glob("store/tables/*")) - damaged:
                    flip_a_byte(path, self.rng, within=64)
                    damaged.add(path)

        damaged = set()
        self.nodes.note("damage", node)
        self.nodes.excused_alarms[node] = ["log_set_aside"]
        has_noticed = crew.finish([crew.start(damage_until_noticed)], CALM_S)
        self.expect("damage", has_noticed, f"{node} set nothing aside in {CALM_S} s")
        self.heal()

    def two_disks_missing(self):
        """The two replicas that have the last writes start on empty disks, and later get the right ones back."""
        nodes, (*emptied, behind) = self.nodes, self._replicas()

        def await_halt():
            while not crew.aborted.wait(0.5):
                done = nodes.run("view", "status", "--json", parse=json_line)
                if any(it.get("halt") for status in done["out"] for it in status["places"]):
                    return

        nodes.excused_alarms = dict.fromkeys(nodes.nodes, ("places_halted",))
        with self.storm.kill(behind):
            rows = ({"place": it, "key": "missed", "value": 1} for it in nodes.places)
            nodes.run("extra table", "table", "load", "manifests", stdin=harness.to_lines(rows))
            with self.storm.kill(*emptied):
                for data in map(nodes._data, emptied):
                    data.rename(f"{data}.real")
        self.expect("halt", crew.finish([crew.start(await_halt)], CALM_S), "no place has halted")
        time.sleep(3)
        with self.storm.kill(*emptied):
            for data in map(nodes._data, emptied):
                shutil.rmtree(data)
                shutil.move(f"{data}.real", data)
        self.heal()

    def large_packets_lost(self):
        self.lasting.tolerate(
            "loss of one node's large packets", self.storm.mute(self._replicas()[0], "large")
        )

    def cut_and_restarts(self):
        pair = self._replicas()[:2]
        cut = self.storm.cut("sever", [pair, pair[::-1]], "drop")
        self.lasting.tolerate("cut of one link, with a restart of each end", cut, pair)

    def old_disk_and_removal(self):
        """One node comes back with an old disk, while another is paused and is removed without `--force`."""
        paused, old, behind = self._replicas()
        self.copy_disk(old)
        self.heal()
        self.nodes.kill(behind)
        time.sleep(3)
        with self.storm.pause(paused):
            self._roll_back()
            self.nodes.restart(behind)
            time.sleep(2)
            removal = crew.start(self.remove_node, False, paused)
            crew.finish([removal], PAUSE_S)
        self.expect("acts", crew.finish([removal], CALM_S), "`node remove` did not return")
        self.heal()

    def machine_replaced(self):
        """As the documents say: an empty disk, and the latest `cluster.json`, here after a node has been removed."""
        self.remove_node()
        self.heal()
        node = self.nodes.nodes[-1]
        with self.nodes._lock:
            self.nodes.refresh_map(node)
            self.wipe(node)
        self.heal()

    def all_machines_installed_afresh(self):
        """Every node starts with neither its data nor its watermark, and later gets them back."""
        nodes = self.nodes
        files = [
            path
            for node in nodes.nodes
            for path in (nodes._data(node), nodes.folder / f"{node}.config")
        ]
        with self.storm.kill_all(None):
            for path in files:
                path.rename(f"{path}.real")
        nodes.run("view", "status", "--wait", parse=str.splitlines, timeout_s=4)
        nodes.ask_unfounded()
        with self.storm.kill_all(None):
            for path in files:
                shutil.rmtree(path)
                shutil.move(f"{path}.real", path)
        self.heal()

    def first_node_restored(self):
        """A cluster grows from one node, whose whole machine then goes back to a snapshot from before that."""
        first = self.nodes.nodes[0]
        own, old = self.nodes.folder / f"{first}.config", self.nodes.folder / "snapshot"
        shutil.copytree(own, old)
        self.copy_disk(first)
        for _ in range(2):
            self.add_node()
            self.heal()
        if len(self.nodes.nodes) < 3:
            return  # It has refused to grow, so its one disk may not go bad.
        time.sleep(3)
        with self.storm.isolate(first, "drop"):
            with self.nodes._lock:
                self.nodes.kill(first)
                self.nodes.may_refuse.add(first)
                shutil.rmtree(own)
                old.rename(own)
                self._roll_back()
            time.sleep(4)
        self.heal()
