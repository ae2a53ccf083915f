"""Episodes whose faults and commands are dealt like cards, so that every kind has its turn even in a short run.

All of an episode's faults hold together, and end at one moment. Faults that were each aimed at random would seldom
meet the nodes that a command concerns. So an episode has a focus, which is one place and some of its replicas.
"""

import collections
import contextlib
import itertools
import signal
import time

import crew
from changes import Changes
from damage import flip_a_byte
from episodes import CALM_S, Episodes
from history import now
from profiles import DECK_COMMANDS

RECOVERY_S = (
    90  # From the end of the faults until the cluster is whole, and every earlier call is answered.
)
COSTS_A_DISK = {"wipe", "roll_back", "damage", "remove_nodes", "lose_node"}
GROUP_FAULTS = ["kill_group", "pause_group", "isolate_group"]
# A node gives its places away below 32 MiB, and falls silent when a write finds no room.
SPARE_BYTES = [0, 0, 1 << 20, 24 << 20]

Focus = collections.namedtuple("Focus", "place nodes")


class Deck:
    def __init__(self, kinds, rng):
        self.kinds, self.rng, self.cards, self.dealt = kinds, rng, [], 0

    def has_dealt_every_kind(self):
        return self.dealt >= len(self.kinds)

    def deal(self, count, hand):
        """A hand costs at most one disk, which keeps to the fault model."""
        self.cards = self.cards or self.rng.sample(self.kinds, len(self.kinds))
        for _ in range(count):
            if self.cards and not (self.cards[-1] in COSTS_A_DISK and COSTS_A_DISK & set(hand)):
                hand.append(self.cards.pop())
                self.dealt += 1


class Faults:
    """Each method strikes, and returns while its fault still holds."""

    def __init__(self, nodes, storm, rng, focus):
        self.nodes, self.storm, self.rng = nodes, storm, rng
        self.group = focus.nodes
        self._cuts, self._stops = contextlib.ExitStack(), []

    def strike(self, kind):
        living = list(self.nodes.nodes)
        aimed = [node for node in self.group if node in living]
        getattr(self, kind)(self.rng.choice(self.rng.choice([aimed or living, living])))

    def end(self):
        self._cuts.close()
        for node in list(self.nodes.nodes):
            self.nodes.mend(node)
            self.nodes.signal(signal.SIGCONT, node)
        for thread in self._stops:
            thread.join()
        self.nodes.restart(*self.nodes.nodes)

    # Processes

    def kill(self, *nodes):
        self.nodes.kill(*nodes)

    def kill_group(self, _node):
        self.kill(*self.group)

    def kill_all(self, _node):
        self.kill(*self.nodes.nodes)

    def restart(self, node):
        self._restart_after(node, lambda _: None)

    def SIGTERM(self, node):
        self._stops.append(crew.start(self.nodes.terminate, node, False))

    def pause(self, *nodes):
        for node in nodes:
            self.nodes.note("pause", node)
            self.nodes.signal(signal.SIGSTOP, node)

    def pause_group(self, _node):
        self.pause(*self.group)

    def pause_all(self, _node):
        self.pause(*self.nodes.nodes)

    # The network

    def _cut(self, kind, is_cut):
        """It also holds for a node that is being added."""
        ends = [*self.nodes.nodes, f"n{self.nodes.named}"]
        links = [link for link in itertools.permutations(ends, 2) if is_cut(*link)]
        self._cuts.enter_context(self.storm.cut(kind, links, self.rng.choice(["drop", "reset"])))

    def isolate(self, node):
        self._cut("isolate", lambda *link: node in link)

    def isolate_group(self, _node):
        self._cut("split", lambda source, target: (source in self.group) != (target in self.group))

    def mute(self, node):
        self._cut("mute", lambda source, _: source == node)

    def deafen(self, node):
        self._cut("deafen", lambda _, target: target == node)

    def shred(self, _node):
        self._cut("shred", lambda *_: self.rng.random() < 0.5)

    def cut_all(self, _node):
        self._cut("cut all", lambda *_: True)

    def stutter(self, _node):
        """Links fall silent in turn, too briefly for an election, so that letters overtake each other."""
        self.nodes.note("stutter")
        for _ in range(50):
            with self.storm.network.cut([self.rng.sample(list(self.nodes.nodes), 2)]):
                time.sleep(self.rng.uniform(0.02, 0.12))

    # Disks

    def _restart_after(self, node, spoil):
        with self.nodes._lock:
            if node in self.nodes.nodes:
                self.nodes.spoil(node, spoil)
                self.nodes.restart(node)

    def wipe(self, node):
        self.nodes.note("wipe", node)
        self._restart_after(node, self.nodes.wipe)

    def roll_back(self, node):
        """To a copy from two seconds ago, or from an earlier episode."""
        if self.rng.random() < 0.5 or not self.nodes.copy_of(node).exists():
            self._restart_after(node, self.nodes.snapshot)
            time.sleep(2)
        self.nodes.note("roll back", node)
        self._restart_after(node, self.nodes.roll_back)

    def damage(self, node):
        """One byte in each file of a stopped node's log."""

        def spoil(_):
            self.nodes.mend(node)
            for path in self.nodes._data(node).glob("log/*"):
                if path.is_file():
                    flip_a_byte(path, self.rng)

        self.nodes.note("damage", node)
        self.nodes.excused_alarms[node] = ["log_set_aside"]
        self._restart_after(node, spoil)

    def fill_disk(self, node):
        self.nodes.fill(node, self.rng.choice(SPARE_BYTES))

    def freeze_disk(self, node):
        self.nodes.freeze(node)


class DealtEpisodes(Episodes):
    def __init__(self, *args):
        super().__init__(*args)
        kinds = self.settings["deck"]
        self.faults = Deck([it for it in kinds if it not in DECK_COMMANDS], self.rng)
        self.commands = Deck([it for it in kinds if it in DECK_COMMANDS], self.rng)
        self.changes = Changes(self)

    def run(self):
        if self.settings["is_half_cut_off"]:
            return self.cut_off_by_half()
        end, decks = time.monotonic() + self.settings["seconds"], (self.faults, self.commands)
        while time.monotonic() < end or not all(it.has_dealt_every_kind() for it in decks):
            self.next()

    def next(self):
        self.count += 1
        time.sleep(self.rng.uniform(0.3, 1.2))
        if self.settings["fanouts"]:
            self.await_a_leaders_move()
        focus, hand = self.draw_focus(), self.deal()
        faults = Faults(self.nodes, self.storm, self.rng, focus)
        self.changes.begin_episode(focus, hand)
        self.history.write("episode", acts=hand)
        for kind in hand:
            (self.changes if kind in DECK_COMMANDS else faults).strike(kind)
            time.sleep(self.rng.uniform(0, 0.6))
        # Mostly for about as long as an election. A command gives up on a node only after longer.
        has_commands = any(kind in DECK_COMMANDS for kind in hand)
        is_long = self.rng.random() < 1 / 5 or (has_commands and self.rng.random() < 1 / 3)
        time.sleep(self.rng.uniform(0, 12 if is_long else 3))
        faults.end()
        self.recover()

    def draw_focus(self):
        places = [it for it in self.nodes.status()["places"] if it["name"] in self.places.open()]
        expendable = [it for it in places if it["name"] in self.places.expendable()]
        place = self.rng.choice(self.rng.choice([expendable or places, places]))
        replicas = [node for node in place["replicas"] if node in self.nodes.nodes]
        self.rng.shuffle(replicas)
        return Focus(place["name"], replicas[: self.rng.choice([2, 3])])

    def deal(self):
        hand = []
        self.commands.deal(self.rng.choice([0, 1, 1, 2, 2, 2]), hand)
        if self.changes.nodes_missing() > 1 and "add_nodes" not in hand:
            hand.append("add_nodes")
        has_commands = bool(hand)
        self.faults.deal(self.rng.randint(1, 3), hand)
        if has_commands:
            # A change is most at risk when the nodes that it concerns fail together.
            groups = [kind for kind in GROUP_FAULTS if kind in self.faults.kinds]
            if groups and not set(groups) & set(hand) and self.rng.random() < 0.5:
                hand.append(self.rng.choice(groups))
            self.rng.shuffle(hand)
        return hand

    def recover(self):
        """No further fault may come to the rescue of something that is stuck."""
        healed = now()
        self.history.write("calm")
        finishing = crew.start(self.changes.end_episode)
        self.expect("acts", crew.finish([finishing], CALM_S), "a change did not return")
        self.heal()
        while (late := self.nodes.calls_open_since(healed)) and now() < healed + RECOVERY_S:
            time.sleep(0.1)
        text = f"{late or 'recovery'} had not ended {RECOVERY_S} s after the last fault"
        self.expect("settled", now() < healed + RECOVERY_S, text)

    def await_a_leaders_move(self):
        """Prolongs a calm until load has moved a leader, so that the next fault strikes while leaders move."""
        before, end = self.nodes.status()["places"], time.monotonic() + 4
        while time.monotonic() < end:
            time.sleep(0.2)
            after = self.nodes.status()["places"]
            for old, new in zip(before, after):
                if [old["leader"]] == old["replicas"][:1] and new["leader"] not in (
                    None,
                    old["leader"],
                ):
                    return self.history.write("shed", place=new["name"])
            before = after

    def cut_off_by_half(self):
        """A node loses all its peers but the other replicas of its own place, until all the work has ended."""
        own = self.whole["places"][0]["replicas"]
        links = [("n0", other) for other in self.nodes.nodes if other not in own]
        self.history.write("episode", acts=["half cut off"])
        self.until_settled.enter_context(
            self.storm.cut("split", links + [link[::-1] for link in links], "drop")
        )
        self.until_settled.callback(self.look_for_detours)
        time.sleep(self.settings["seconds"])

    def look_for_detours(self):
        lines = [
            line for it in self.nodes.folder.glob("*.log") for line in it.open(errors="replace")
        ]
        is_named = any("peers_detoured" in line and "n0" in line for line in lines)
        text = "no node logged a detour to n0"
        self.history.write("progress", what="tolerated", holds=is_named, text=text)
