"""A run is a series of episodes. Each has a storm and some of the operator's acts, and ends with the cluster whole.

Everything keeps to the fault model: an episode has at most one act that costs a disk.
"""

import contextlib
import json
import shutil
import signal
import time

import crew
import harness
import network
import refusals
from history import now
from lasting import Lasting
from nodes import NEVER
from profiles import DISKS, LOSSES, NODES, PLACES, REMOVALS
from waves import ANNS_TOKEN

CALM_S = 75  # What may take this long once every fault has ended counts as never.
REMOVAL_S = (
    30  # The removal of a dead node is interrupted after this long, to see what it waits for.
)
COSTS_A_DISK = [*DISKS, *REMOVALS, "outlast_and_wipe"]
REPEATABLE = ["add_place", "retire", "lose_place"]
FREE = [act for act in NODES + PLACES + LOSSES if act not in COSTS_A_DISK]


class Stalled(Exception):
    """The cluster did not recover, so there is no sense in going on."""


class Episodes:
    def __init__(self, nodes, places, waves, storm, rng):
        self.nodes, self.places, self.waves, self.storm, self.rng = nodes, places, waves, storm, rng
        self.history, self.settings = nodes.history, nodes.settings
        self.old_disk = None  # The node of which there is a copy to roll back to.
        self.tables = []
        self.backups = []
        self.count = self.traps = 0
        self.is_storming = False
        self.lasting = Lasting(self)
        self.whole = nodes.status()  # What `status` said when the cluster was last whole.

    def allowed(self, acts):
        return [act for act in acts if act in self.settings["acts"]]

    def run(self):
        end = time.monotonic() + self.settings["seconds"]
        while time.monotonic() < end:
            self.next()

    def next(self):
        self.count += 1
        is_replicated = len(self.nodes.nodes) >= 3
        if is_replicated and self.rng.random() < self.settings["tolerated_share"]:
            return self.lasting.any()
        free, costly = self.allowed(FREE), self.allowed(COSTS_A_DISK) * is_replicated
        acts = self.rng.sample(free, min(len(free), self.rng.choice([1, 2, 2, 3])))
        acts += (
            [self.rng.choice(costly)]
            if costly and self.rng.random() < self.settings["disk_share"]
            else []
        )
        if "wipe_strangers" in acts:
            acts = ["wipe_strangers"]  # Replicas that move could bring two bad disks together.
        else:
            acts += [act for act in self.settings["always"] if act not in acts or act in REPEATABLE]
        seconds = self.rng.choice(self.settings["storms_s"])
        if "tempt" in acts and self.rng.random() < 0.7:
            acts, seconds = ["tempt"], 0  # A storm would mostly spoil the trap.
        self.history.write("episode", acts=acts)
        self.is_storming = True
        acting = [crew.start(self.act, act, self.rng.random() * seconds / 2) for act in acts]
        self.storm.blow(seconds)
        self.is_storming = False
        self.expect("acts", crew.finish(acting, CALM_S + 15), f"{acts} did not return")
        self.heal()
        if self.rng.random() < 0.5:
            self.settle()

    def act(self, name, delay_s):
        time.sleep(0 if name == "wipe_strangers" else delay_s)
        getattr(self, name)()

    def expect(self, what, holds, text):
        """Records a check of progress. If it failed, records what the cluster says about itself, and stops."""
        if crew.aborted.is_set():
            raise Stalled("the check itself failed")
        self.history.write("progress", what=what, holds=holds, text="" if holds else text)
        if not holds:
            self.diagnose()
            raise Stalled(text)

    def diagnose(self):
        for command in ("status --all", "stuck", "batches"):
            self.nodes.run("diagnosis", *command.split(), parse=str.splitlines, timeout_s=20)

    def heal(self):
        for node in list(self.nodes.nodes):
            self.nodes.signal(signal.SIGCONT, node)
        self.nodes.restart(*self.nodes.nodes)
        self.history.write("calm")
        done = self.nodes.run(
            "heal", "status", "--wait-healthy", "--json", parse=json_line, timeout_s=CALM_S
        )
        self.expect(
            "whole",
            done["status"] == 0,
            f"not whole again in {CALM_S} s: {harness.last_line(done['err'])}",
        )
        self.whole = done["out"][0]
        for place in [
            name for name, stage in list(self.places.stages.items()) if stage == "losing"
        ]:
            last = crew.start(self.declare_lost, place)  # Now nothing holds up loss recovery.
            self.expect(
                "acts", crew.finish([last], CALM_S), f"`place declare-lost {place}` did not return"
            )
            self.places.mark(place, "lost")

    def settle(self, also=()):
        """With no further fault to jolt it, all the work that has begun has to end."""
        pending = self.waves.pending()
        has_ended = crew.finish([*pending.values(), *also], CALM_S)
        late = [batch for batch, thread in pending.items() if thread.is_alive()]
        self.expect(
            "settled",
            has_ended,
            f"{late or 'the last clients'} had not ended {CALM_S} s after the last fault",
        )

    def operate(self, *args, **about):
        return self.nodes.run("operate", *args, parse=str.splitlines, **about)

    def declare_lost(self, place):
        while refusals.is_in_doubt(done := self.operate("place", "declare-lost", place)):
            if crew.aborted.wait(0.2):
                return
        if flags := refusals.flags_asked_for(done):
            self.operate("place", "declare-lost", place, *flags)

    def create_place(self, place, region):
        return (
            self.nodes.insist("operate", "place", "add", place, *region, parse=str.splitlines)[
                "status"
            ]
            == 0
        )

    def give_up_node(self, node, is_dead, flags):
        """Only a dead node's removal takes the flag that a refusal names, and only if it is refused in a calm."""
        while not crew.aborted.is_set():
            may_force, timeout_s = (
                is_dead and not self.is_storming,
                REMOVAL_S if is_dead and not flags else None,
            )
            done = self.operate(
                "node", "remove", node, *flags, timeout_s=timeout_s, dead=[node] * is_dead
            )
            asked_for = refusals.flags_asked_for(done)
            if done["status"] is not None and not asked_for:
                return
            flags = asked_for if may_force else ()
            crew.aborted.wait(1)

    # Places

    def add_place(self):
        with self.nodes._lock:
            place = self.places.next_name()
            self.places.mark(place, "adding")
        region = (
            ["--region", self.rng.choice(list(self.nodes.regions.values()))]
            if self.nodes.regions
            else []
        )
        self.nodes.note("place add", place)
        if self.create_place(place, region):
            self.places.mark(place, "added")

    def _expendable(self, stage):
        with self.nodes._lock:
            choices = [place for place in self.places.open() if place not in self.places.lasting]
            if choices:
                place = self.rng.choice(choices)
                self.places.mark(place, stage)
                return place

    def retire(self):
        if place := self._expendable("closing"):
            self.nodes.note("place retire", place)
            if self.operate("place", "retire", place, "--drop-tables", place=place)["status"] == 0:
                self.places.mark(place, "closed")
                file = self.nodes._config / "retired" / place / "manifests.jsonl"
                rows = harness.from_lines(file.read_text()) if file.exists() else []
                self.history.write("saved", place=place, keys=[row["key"] for row in rows])

    def retire_gently(self):
        """Without `--drop-tables`, a place must not retire once it has confirmed a write. One races with it."""
        place, region = f"spare-{self.count}", ["--region", "a"] if self.nodes.regions else []
        self.nodes.note("place retire", place)
        self.places.mark(place, "closing")
        if self.create_place(place, region):
            writer = crew.start(
                self._write_once,
                place,
                self.rng.choice([0.01, 0.02, 0.05, 0.2]) * self.rng.random(),
            )
            self.nodes.run(
                "gentle retire", "place", "retire", place, parse=str.splitlines, place=place
            )
            writer.join()
            self.operate("place", "retire", place, "--drop-tables", place=place)

    def _write_once(self, place, delay_s):
        time.sleep(delay_s)
        path = f"places/{place}/tables/manifests/row"
        self.nodes.ask("late write", self.storm.victim(), "PUT", path, [1], place=place)

    def lose_place(self):
        if place := self._expendable("losing"):
            self.nodes.note("place declare-lost", place)
            self.declare_lost(place)

    def lose_cut_off_place(self):
        """Its nodes go on serving the clients that reach them, and hear of the loss only afterwards."""
        if place := self._expendable("losing"):
            inside = next(
                (each["replicas"] for each in self.whole["places"] if each["name"] == place), []
            )
            links = [
                (node, other)
                for node in inside
                for other in list(self.nodes.nodes)
                if other not in inside
            ]
            with self.storm.cut("split", links + [link[::-1] for link in links], "drop"):
                time.sleep(self.rng.random())
                self.nodes.note("place declare-lost", place)
                command = crew.start(self.declare_lost, place)
                crew.finish([command], 4)
            command.join()

    def squeeze(self):
        place, capacity = self.rng.choice(self.places.lasting), self.rng.choice([0, 0, 3])
        self.nodes.note("place full", place)
        for each, seconds in (
            (capacity, 1 + 2 * self.rng.random()),
            (harness.UNLIMITED + self.count, 0),
        ):
            self.nodes.run(
                "capacity", "place", "set", place, "--capacity", each, place=place, capacity=each
            )
            time.sleep(seconds)

    def create_table(self):
        table = f"extra{self.count}"
        if self.operate("table", "create", table)["status"] == 0:
            self.tables.append(table)

    def back_up(self):
        folder = self.nodes.folder / f"backup{self.count}"
        if (done := self.operate("backup", folder))["status"] == 0:
            self.nodes.run("verify", "backup", "--verify", folder, parse=str.splitlines)
            self.backups.append(done)

    def back_up_unevenly(self):
        """A node does not hear one other, so its places may learn of the backup late, while agents still reach them."""
        nodes = self.rng.sample(list(self.nodes.nodes), len(self.nodes.nodes))
        with self.storm.cut("shred", list(zip(nodes, nodes[1:] + nodes[:1])), "drop"):
            command = crew.start(self.back_up)
            crew.finish([command], 3)
        command.join()

    # Nodes

    def add_node(self, region=None):
        nodes, node = self.nodes, f"n{self.nodes.named}"
        if (
            len(nodes.nodes) >= max(5, self.settings["nodes"] + 2)
            or nodes.named >= network.MOST_NODES
        ):
            return
        nodes.named += 1
        nodes.note("node add", node)
        flags = ["--host", nodes.host(node), "--port", network.peer_port(node)]
        if nodes.regions:
            nodes.regions[node] = self.rng.choice(sorted(set(nodes.regions.values())))
            flags += ["--region", nodes.regions[node]]
        if nodes.zones:
            nodes.zones[node] = self.rng.choice(sorted(set(nodes.zones.values())))
            flags += ["--zone", nodes.zones[node]]
        if is_alone := len(nodes.nodes) == 1:
            nodes.note("tokens replaced")
            nodes.growth = [now(), NEVER]
        if self.operate("node", "add", "--no-start", *flags, is_alone=is_alone)["status"] == 0:
            nodes.read_authority()
            with nodes._lock:
                nodes.nodes.append(node)
                nodes.restart(node)
        if is_alone:
            old = self.waves.owner_token
            while (done := nodes.run("grant", *ANNS_TOKEN, parse=str.split, owner="ann"))[
                "status"
            ] and not crew.aborted.wait(1):
                pass
            self.waves.owner_token = nodes.new_tokens[old] = done["out"][0]
            nodes.growth[1] = now()

    def _spare_node(self):
        """A node whose region, or the cluster, keeps three without it, and whose zone keeps one."""
        nodes, region = (
            [node for node in self.nodes.nodes if node not in self.nodes.leaving],
            self.nodes.regions.get,
        )
        spare = [
            node for node in nodes if sum(region(other) == region(node) for other in nodes) > 3
        ]
        zones = list(map(self.nodes.zones.get, nodes))
        spare = [node for node in spare if zones.count(self.nodes.zones.get(node)) > 1]
        return (
            self.rng.choice(spare) if spare and len(nodes) >= self.settings["nodes"] - 1 else None
        )

    def remove_node(self, is_dead=False, node=None, flags=()):
        nodes = self.nodes
        with nodes._lock:
            if (node := node or self._spare_node()) is None:
                return
            nodes.note("node remove (dead)" if is_dead else "node remove", node, *flags)
            nodes.leaving.add(node)
            if is_dead:
                nodes.nodes.remove(node)
                nodes.kill(node)
        self.give_up_node(node, is_dead, flags)
        with nodes._lock:
            if not is_dead:
                nodes.nodes.remove(node)
            # It is started once more on its old disk, where clients can find it.
            for older in nodes.removed[-1:]:
                harness._end([nodes._running.pop(older)] if older in nodes._running else [])
                shutil.rmtree(nodes._data(older), ignore_errors=True)
            nodes.removed[:] = [node]
            nodes.restart(node)
            # A node that starts from an old map has to find at least one node that remains.
            for other in nodes.nodes:
                known = json.loads((nodes.folder / f"{other}.config" / "cluster.json").read_text())[
                    "map"
                ]["nodes"]
                if sum(entry["name"] in nodes.nodes for entry in known) < 3:
                    nodes.refresh_map(other)

    def remove_dead_node(self):
        self.remove_node(is_dead=True)

    def remove_by_force(self):
        self.remove_node(is_dead=self.rng.random() < 0.3, flags=["--force"])

    def remove_two_nodes(self):
        other = crew.start(self.remove_node)
        time.sleep(self.rng.random() ** 2)
        self.remove_node()
        other.join()

    def rolling_restart(self):
        nodes = list(self.nodes.nodes)
        for node in self.rng.sample(nodes, len(nodes))[:3]:
            self.storm.strike("SIGTERM", node, 0)
            time.sleep(0.5)

    def outlast(self, then=None):
        """A node stays away for long enough to be replaced, and comes back."""
        node = self.storm.victim()
        with self.storm.holding(self.rng.choice(["kill", "kill", "pause", "isolate"]), node):
            time.sleep(min(self.settings["replace_after_s"], 4) + self.rng.choice([0.3, 1, 2, 4]))
            if then:
                then(node)

    # Disks

    def _wipe(self, node):
        if node in self.nodes.nodes:
            self.nodes.note("wipe", node)
            self.nodes.wipe(node)

    def wipe(self, node=None):
        node = node or self.storm.victim()
        self.nodes.spoil(node, self._wipe)
        self.nodes.restart(node)

    def wipe_behind_brittle_links(self):
        node = self.storm.victim()
        with self.storm.deafen(node, "brittle"):
            self.wipe(node)
            time.sleep(5)

    def wipe_strangers(self):
        """Several disks at once, of nodes that share no place. Registries and the metadata group count too."""
        node = self.storm.victim()
        places = self.whole["places"] + self.whole.get("registries", [])
        groups = [place["replicas"] for place in places] + self.metadata_group(node)
        chosen = [node]
        for other in self.rng.sample(list(self.nodes.nodes), len(self.nodes.nodes)):
            if other != node and all(len({*chosen, other} & set(group)) < 2 for group in groups):
                chosen.append(other)
        with self.nodes._lock:
            self.nodes.kill(*chosen)
            for node in chosen:
                self._wipe(node)
        self.nodes.restart(*chosen)

    def metadata_group(self, node):
        """If that cannot be told, any node may be in it."""
        answer = self.nodes.ask("map", self.whole["map_leader"] or node, "GET", "map")
        if answer["status"] != 200:
            return [list(self.nodes.nodes)]
        return [[f"n{index}" for index in answer["out"][0]["keepers"]]]

    def outlast_and_wipe(self):
        """The disk that is lost is that of the node that comes back, or another while it is being replaced."""
        self.outlast(self.rng.choice([self.wipe, lambda _: self.wipe()]))

    def kill_all_and_wipe(self):
        """What was last confirmed is on two disks only, and one of them goes."""
        with self.nodes._lock:
            self.nodes.note("kill all")
            self.nodes.kill(*self.nodes.nodes)
            self._wipe(self.storm.victim())
        for node in self.rng.sample(list(self.nodes.nodes), len(self.nodes.nodes)):
            self.nodes.restart(node)
            time.sleep(self.rng.random() / 4)

    def cut_power_and_wipe(self):
        """For a moment only one node's log is synced. Then all lose power, and that one its disk."""
        nodes, victim = self.nodes, self.storm.victim()
        orders = [nodes.folder / f"{node}.hung" for node in nodes.nodes if node != victim]
        for order in orders:
            order.write_text("/log")
        time.sleep(0.6)
        with nodes._lock:
            nodes.cut_power(*nodes.nodes)
            self._wipe(victim)
        for order in orders:
            order.unlink(missing_ok=True)
        nodes.restart(*nodes.nodes)

    def tempt(self):
        """One replica of a place falls behind. A second loses its disk, and the third, with all the data, goes away."""
        place = self.rng.choice(
            [place for place in self.whole["places"] if place["name"] in self.places.lasting]
        )
        behind, spoiled, away = self.rng.sample(place["replicas"], 3)
        self.traps += 1
        if is_old := (self.traps + self.settings["seed"]) % 2 == 0:
            self.copy_disk(spoiled)
            time.sleep(1)
        with contextlib.ExitStack() as absence:
            with self.storm.isolate(behind, "drop"):
                time.sleep(2.5)
                absence.enter_context(self.storm.isolate(away, "drop"))
                self._roll_back() if is_old else self.wipe(spoiled)
            time.sleep(3)

    def copy_disk(self, node=None):
        node = node or self.storm.victim()
        for old in self.nodes.folder.glob("*.old"):
            shutil.rmtree(old)
        self.nodes.spoil(node, self.nodes.snapshot)
        self.nodes.restart(node)
        self.old_disk = node

    def roll_back(self):
        """To a copy from a few seconds ago, or from an earlier episode."""
        if self.old_disk not in self.nodes.nodes or self.rng.random() < 0.4:
            self.copy_disk()
            time.sleep(1 + 2 * self.rng.random())
        # It may come back to a network in which it reaches few of its peers, or none.
        with self.storm.holding(
            self.rng.choice(["isolate", "split", "cut_clients"]), self.old_disk
        ):
            self._roll_back()
            time.sleep(self.rng.random() * 2)
        self.copy_disk()

    def _roll_back(self):
        self.nodes.note("roll back", self.old_disk)
        self.nodes.spoil(self.old_disk, self.nodes.roll_back)
        self.nodes.restart(self.old_disk)
        self.old_disk = None


def json_line(text):
    return [json.loads(text)] if text.strip() else []
