"""The operator's commands in the episodes of `deck.py`. Each runs beside the faults and the other commands.

None is given that should fail, so the judge allows far fewer refusals than it does in `episodes.py`.
"""

import shutil
import time

import crew
import network
from episodes import json_line
from loads import mistakes, rows

MEMBERS_MIN = 3
HELD_UP_S = (
    3  # A replica that has not recovered after this long is taken to be waiting for a dead node.
)


class Changes:
    def __init__(self, episodes):
        self.episodes, self.rng = episodes, episodes.rng
        self.nodes, self.places = episodes.nodes, episodes.places

    def nodes_missing(self):
        return self.nodes.settings["nodes"] - len(self.nodes.nodes)

    def begin_episode(self, focus, hand):
        self.focus, self.hand, self.commands = focus, hand, []
        self.members, self.expendable = list(self.nodes.nodes), self.places.expendable()
        self.keepers = self.episodes.metadata_group(self.members[0])[0]
        self.is_adding = False
        # Whether each command has succeeded, by the node or the place that it concerns.
        self.removed, self.retired, self.lost = {}, {}, {}

    def strike(self, kind):
        getattr(self, kind)()

    def end_episode(self):
        for command in self.commands:
            command.join()
        for node, has_succeeded in self.removed.items():
            if not has_succeeded:
                self.episodes.give_up_node(node, node not in self.nodes.nodes, ())
            self._destroy(node)
        for place, has_succeeded in self.lost.items():
            if has_succeeded:  # Now nothing holds up loss recovery, for which this waits.
                self._run("place", "declare-lost", place, "--force", place=place)
            self.places.mark(place, "lost")

    def _run(self, *args, **about):
        return self.nodes.run("change", *args, parse=str.splitlines, **about)["status"] == 0

    def _begin(self, work, *args):
        self.commands.append(crew.start(work, *args))

    def _repeats(self):
        return range(self.rng.randint(1, 2))

    # Nodes

    def add_nodes(self):
        if not self.is_adding:
            self.is_adding = True
            self._begin(self._add_nodes, max(1, self.nodes_missing()))

    def _add_nodes(self, count):
        """One after another, because each takes the next name."""
        nodes = self.nodes
        for _ in range(count):
            node = f"n{nodes.named}"
            nodes.note("node add", node)
            address = ["--host", nodes.host(node), "--port", network.peer_port(node)]
            if not self._run("node", "add", "--no-start", *address):
                return
            with nodes._lock:
                nodes.named += 1
                nodes.nodes.append(node)
                nodes.restart(node)

    def _choose_node(self):
        """If there is none left to take away, the operator adds one instead."""
        if len(self.members) <= MEMBERS_MIN:
            return self.add_nodes()
        aimed = [node for node in self.focus.nodes if node in self.members]
        node = aimed[0] if aimed else self.rng.choice(self.members)
        self.members.remove(node)
        self.nodes.leaving.add(node)
        return node

    def remove_nodes(self):
        """Two at once are the dangerous case, so that is the usual one. Their disks stay intact."""
        for _ in range(self.rng.choice([1, 2, 2, 2])):
            if node := self._choose_node():
                self._begin(self._remove, node)

    def lose_node(self):
        if node := self._choose_node():
            self._destroy(node)
            flags = self.rng.choice([[], ["--force"]])
            self._begin(self._remove, node, *flags)
            follows_a_fault = self.hand[0] != "lose_node"
            if not flags and (follows_a_fault or any("pause" in kind for kind in self.hand)):
                self._begin(self._force_if_held_up, node, follows_a_fault)

    def _remove(self, node, *flags):
        self.nodes.note("node remove", node, *flags)
        has_succeeded = self._run("node", "remove", node, *flags)
        self.removed[node] = has_succeeded or self.removed.get(node, False)

    def _destroy(self, node):
        with self.nodes._lock:
            if node in self.nodes.nodes:
                self.nodes.nodes.remove(node)
                self.nodes.kill(node)
                self.nodes.wipe(node)
                shutil.rmtree(self.nodes.copy_of(node), ignore_errors=True)

    def _force_if_held_up(self, node, follows_a_fault):
        """A replica may wait for a node that died during an exclusion or a recovery (K2c), or beside a long pause
        (R14d), until that is removed by force. A place that has a second node down is waiting for that one."""
        calm_at = time.monotonic()
        while time.monotonic() < calm_at + HELD_UP_S:
            if crew.aborted.wait(0.2):
                return
            for status in self.nodes.run("view", "status", "--json", parse=json_line)["out"]:
                others = [it for it in status["nodes"] if it["name"] != node]
                if len(others) == len(status["nodes"]):
                    return
                shared = [it for it in status["places"] if node in it["replicas"]]
                peers = {peer for it in shared for peer in it["replicas"]}
                peers |= set(self.keepers) if node in self.keepers else set()
                is_led = status["map_leader"] and all(it["leader"] for it in shared)
                is_held_up = (follows_a_fault and not is_led) or any(
                    it["recovering"] for it in others if it["name"] in peers
                )
                if not is_held_up or not all(it["up"] for it in others):
                    calm_at = time.monotonic()
        self._remove(node, "--force")

    # Places

    def add_places(self):
        for _ in self._repeats():
            self._add_place()

    def _add_place(self):
        def add():
            if self._run("place", "add", place):
                self.places.mark(place, "added")
                self.expendable.append(place)
                rows.load(
                    self.nodes, place
                )  # At once, so that a dump which misses the place shows.

        place = self.places.next_name()
        self.places.mark(place, "adding")
        self.nodes.note("place add", place)
        self._begin(add)

    def retire_places(self):
        for _ in self._repeats():
            self._take_away(self.retired, "closing", "retire", "--drop-tables")

    def lose_places(self):
        """Their replicas may still be running."""
        for _ in self._repeats():
            self._take_away(self.lost, "losing", "declare-lost", "--force")

    def _take_away(self, taken, stage, verb, flag):
        """One place may be both retired and declared lost in an episode, in either order."""

        def take():
            taken[place] = self._run("place", verb, place, flag, place=place)
            if taken[place] and verb == "retire":
                self.places.mark(place, "closed")

        if not (left := [it for it in self.expendable if it not in taken]):
            return self._add_place()
        place = self.focus.place if self.focus.place in left else self.rng.choice(left)
        taken[place] = False
        self.places.mark(place, stage)
        self.nodes.note(f"place {verb}", place)
        self._begin(take)

    def mistype(self):
        commands = [["results", "--wait"], ["cancel"], ["forget"]]
        self._begin(mistakes.mistype, self.nodes, f"typo{self.episodes.count}", commands)


def judge(events, check, timeline):
    removals = [done for done in events["change"] if done["args"][:2] == ["node", "remove"]]
    for done in events["change"]:
        verb, may_fail = done["args"][1], False
        if verb == "remove":  # Of two at once, one may ask for `--force` rather than lose data.
            errors = [line for line in done["err"].splitlines() if line.startswith("error")]
            at_once = sum(
                it["began"] < done["ended"] and done["began"] < it["ended"] for it in removals
            )
            may_fail = at_once > 1 and "--force" in "".join(errors[:1])
        elif verb == "retire":
            may_fail = timeline.when(done["place"], "losing") < done["ended"]
        elif verb == "declare-lost":
            may_fail = timeline.when(done["place"], "closing") < done["ended"]
        text = f"`{' '.join(done['args'])}` gave {done['status']} at {done['ended']:.1f}"
        check("changes", done["status"] == 0 or may_fail, f"{text}: {done['err'][-300:]}")
