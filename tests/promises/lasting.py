"""Episodes in which a fault holds until some work has ended. The work needs nothing that the fault has taken away."""

import contextlib
import itertools
import time

import crew
from history import now

PATIENCE_S = 45
SINGLE_FAULTS = ["kill", "pause", "isolate", "mute", "deafen", "sever"]


class Lasting:
    def __init__(self, episodes):
        self.episodes, self.rng, self.storm = episodes, episodes.rng, episodes.storm
        self.nodes, self.waves, self.history = episodes.nodes, episodes.waves, episodes.history

    def any(self):
        self.await_layout()
        faults = [self.single_fault, self.single_fault, self.many_cuts, self.blackout]
        self.rng.choice([self.cut_region] if self.nodes.settings["cuts_regions"] else faults)()

    def await_layout(self):
        """A node that has just come back may still be about to take replicas, which would spoil the choice of faults."""
        for _ in range(10):
            before = self.groups()
            time.sleep(2)
            self.episodes.heal()
            if self.groups() == before:
                return

    def groups(self):
        whole = self.episodes.whole
        places = whole["places"] + whole.get("registries", [])
        return {place["name"]: set(place["replicas"]) for place in places if place["replicas"]}

    def tolerate(self, name, fault, restarted=(), work=None, what="tolerated"):
        self.history.write("episode", acts=[f"lasting {name}"])
        with fault:
            began = now()
            time.sleep(self.rng.random())
            for node in restarted:
                time.sleep(
                    3
                )  # No fix could tell an old disk from a sound one if both faults came at once.
                self.storm.strike("SIGTERM", node, 0)
            worker = crew.start(work or (lambda: self.waves.canary(self.episodes.count)))
            has_ended = crew.finish([worker], PATIENCE_S)
            text = f"a batch did not end in {PATIENCE_S} s under a lasting {name}"
            self.history.write(
                "progress", what=what, holds=has_ended, text=text, began=began
            )
            if not has_ended:
                self.episodes.diagnose()
        self.episodes.heal()
        self.episodes.settle([worker])

    def single_fault(self):
        kind, node = self.rng.choice(SINGLE_FAULTS), self.storm.victim()
        harm = [] if kind in ("kill", "pause") else [self.rng.choice(["drop", "reset"])]
        self.tolerate(" ".join([kind, *harm, node]), getattr(self.storm, kind)(node, *harm))

    def cut_region(self):
        region, nodes = self.nodes.regions[self.storm.victim()], list(self.nodes.nodes)
        inside = {node for node in nodes if self.nodes.regions[node] == region}
        links = [it for it in itertools.permutations(nodes, 2) if len(inside & set(it)) == 1]
        places = [it for it in self.episodes.places.lasting if not self.groups()[it] & inside]
        tag = self.episodes.count
        self.tolerate(
            f"cut of the region {region}",
            self.storm.cut("split", links, self.rng.choice(["drop", "reset"])),
            work=lambda: self.await_signatures(self.waves.launch_signers(tag, places), inside),
            what="regional",
        )
        self.waves.read(f"b{tag}")

    def many_cuts(self):
        """Each place keeps a replica that reaches both others, and each cut link has a detour through a neighbour."""
        nodes, groups, cut = list(self.nodes.nodes), list(self.groups().values()), set()
        neighbours = {
            node: set().union(*(group for group in groups if node in group)) - {node}
            for node in nodes
        }

        def works(*ends):
            return frozenset(ends) not in cut

        def has_detour(one, other):
            return any(
                works(one, via) and works(via, other)
                for via in (neighbours[one] | neighbours[other]) - {one, other}
            )

        pairs = list(map(frozenset, itertools.combinations(nodes, 2)))
        for pair in self.rng.sample(pairs, len(pairs) // self.rng.choice([1, 3]))[:300]:
            cut.add(pair)
            if any(sum(each <= group for each in cut) > 1 for group in groups) or not all(
                has_detour(*each) for each in cut
            ):
                cut.remove(pair)
        links = [
            link
            for pair in cut
            for link in self.rng.sample(
                list(itertools.permutations(sorted(pair))), self.rng.choice([1, 2])
            )
        ]
        harm = self.rng.choice(["drop", "reset"])
        self.tolerate(f"cut ({harm}) of {len(cut)} links", self.storm.cut("shred", links, harm))

    def blackout(self):
        """Two nodes of the metadata group fail, and then others. Agents at places with a quorum have to go on."""
        nodes, groups, lasting = list(self.nodes.nodes), self.groups(), self.episodes.places.lasting
        down = self.rng.sample(self.episodes.metadata_group(nodes[0])[0], 2)
        down += self.rng.sample([node for node in nodes if node not in down], len(nodes) // 6)
        serving = [place for place in lasting if len(groups[place] - set(down)) >= 2]
        if len(serving) < 2:
            return
        signatures = self.waves.launch_signers(self.episodes.count, serving)

        @contextlib.contextmanager
        def outage():
            with contextlib.ExitStack() as faults:
                for node in down:
                    faults.enter_context(
                        self.storm.holding(self.rng.choice(["kill", "pause"]), node)
                    )
                    time.sleep(0.7)
                yield

        self.tolerate(
            f"outage of {down}", outage(), work=lambda: self.await_signatures(signatures, down)
        )
        self.waves.read(f"b{self.episodes.count}")

    def await_signatures(self, signatures, down):
        """`results` would wait for every place, since any might have launches of the batch."""
        up = [node for node in self.nodes.nodes if node not in down]
        for place, key in signatures:
            path = f"places/{place}/tables/manifests/{key}"
            while self.nodes.ask("signature", self.rng.choice(up), "GET", path)["status"] != 200:
                if crew.aborted.wait(0.3):
                    return
