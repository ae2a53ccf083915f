"""Outages of a whole zone, region or depot. Each holds until work that does not need it has ended."""

import itertools
import time

import crew
from episodes import CALM_S, Episodes
from harness import to_lines
from loads import batches
from waves import AGENTS

LODGERS = 12
# On so many nodes, the registries of a panel are all on the same three.
PANELS, NODES_OF_PLAIN_PANELS = 5, range(14, 30)


def layout(status, keepers=()):
    """The nodes of each group of replicas."""
    places = {it["name"]: it["replicas"] for it in status["places"] if it["replicas"]}
    registries = {it["name"]: it["replicas"] for it in status.get("registries", ())}
    return {"places": places, "registries": registries, "keepers": list(keepers)}


def crowded(groups, zones):
    """The groups that the loss of one zone would stop."""
    groups = groups["places"] | groups["registries"] | {"the map": groups["keepers"]}
    return {name: it for name, it in groups.items() if len(set(map(zones.get, it))) < len(it)}


class Outages(Episodes):
    def next(self):
        super().next()
        getattr(self, self.settings["outage"])()

    def _away(self, inside):
        """The nodes die, freeze or are cut off from the others, all at once."""
        links = itertools.permutations(list(self.nodes.nodes), 2)
        links = [link for link in links if len(inside & set(link)) == 1]
        how = self.rng.choice(["kill", "pause", "drop", "reset"])
        if how in ("kill", "pause"):
            return f"{how} of {sorted(inside)}", getattr(self.storm, how)(*inside)
        return f"cut ({how}) of {sorted(inside)}", self.storm.cut("split", links, how)

    def zone(self):
        """A node that was away may have been replaced from another zone, so the replicas may first have to part."""
        nodes, places, end = self.nodes, self.places.open(), time.monotonic() + CALM_S
        while True:
            self.lasting.await_layout()
            groups = layout(self.whole, self.metadata_group(nodes.nodes[0])[0])
            if not crowded(groups, nodes.zones) or time.monotonic() > end:
                break
        self.history.write("zone layout", zones=nodes.zones, **groups)
        zone = nodes.zones[self.storm.victim()]
        routes = [
            [[it, 0, "t", 0] for it in places[first:] + places[:first]]
            for first in range(len(places))
        ]
        self.lasting.tolerate(
            *self._away({node for node in nodes.nodes if nodes.zones[node] == zone}),
            work=lambda: self.waves.solo_wave(f"z{self.count}", routes).join(),
            what="zone",
        )

    def region(self):
        region = self.nodes.regions[self.storm.victim()]
        self._offline({node for node in self.nodes.nodes if self.nodes.regions[node] == region})

    def depot(self):
        """Two nodes of a place. They are in no one registry, unless a replica has moved since the beginning."""
        groups = layout(self.whole)
        pairs = [
            set(pair) for it in groups["places"].values() for pair in itertools.combinations(it, 2)
        ]
        registries = list(map(set, groups["registries"].values()))
        self._offline(
            self.rng.choice([pair for pair in pairs if not any(pair <= it for it in registries)])
        )

    def _offline(self, inside):
        groups, lasting = layout(self.whole)["places"], self.places.lasting
        offline = [place for place, replicas in groups.items() if len(inside & set(replicas)) > 1]
        online = [place for place in lasting if place not in offline]
        names = [f"{fate}{self.count}" for fate in ("stayed", "evicted")]

        def work():
            for name, seconds in zip(names, (0, 3600)):
                self._avoid(name, online, seconds)

        self.lasting.tolerate(*self._away(inside), work=work, what="offline")
        for name, place in itertools.product(names, offline[:2]):
            lines = to_lines([{"id": f"late-{place}", "place": place, "args": [[], 0]}])
            self.nodes.run("returned", "launch", AGENTS / "lodger.py", "--batch", name, stdin=lines)

    def _avoid(self, name, places, seconds):
        routes = {f"a{index}": self.rng.choices(places, k=4) for index in range(LODGERS)}
        launches = [
            {"id": it, "place": route[0], "args": [route, seconds]} for it, route in routes.items()
        ]
        batch = batches.Batch(self.nodes, name, "lodger.py", launches)
        if seconds:
            crew.aborted.wait(self.rng.random())
            self.nodes.run("avoiding", "cancel", name, parse=str.splitlines)
        batch.read("avoided", routes=routes, is_cancelled=bool(seconds))
        self.nodes.run("avoiding", "forget", name, parse=str.splitlines)


def judge_registries(run, first, check):
    nodes, places, registries = run["nodes"], run["places"], first["registries"]
    should_have = run["regions"] >= 3 or (
        not run["regions"]
        and places >= (1000 if nodes < 4 else 100 if nodes < 12 else min(100, 2 * nodes))
    )
    check("panels", bool(registries) == should_have, f"the cluster began with {registries}")
    if registries and not run["regions"] and nodes in NODES_OF_PLAIN_PANELS:
        panels = {tuple(sorted(it)) for it in registries.values()}
        pairs = [pair for it in panels for pair in itertools.combinations(it, 2)]
        is_right = len(panels) == PANELS and len(set(pairs)) == len(pairs)
        check("panels", is_right, f"two deaths can stop more than one of five panels: {panels}")
        shared = [
            pair for pair in pairs if any(set(pair) <= set(it) for it in first["places"].values())
        ]
        check("panels", not shared, f"{shared} share a registry and a place")


def judge(events, check, _timeline):
    for first in events["first layout"]:
        judge_registries(events["run"][0], first, check)
    for groups in events["zone layout"]:
        found = crowded(groups, groups["zones"])
        check("zones", not found, f"at {groups['t']:.1f}, {found} still share {groups['zones']}")
    for done in events["avoiding"] + events["avoided"]:
        check(
            "offline", done["status"] == 0, f"{done['args']} gave {done['status']}: {done['err']}"
        )
    for reading in events["avoided"]:
        for name, outcome in batches.outcomes(reading, check):
            found = batches.answer(outcome), outcome["output"]
            # One that is cancelled before it has started has nothing to clean up.
            wanted = (
                [("Cancelled", ["left"]), ("Cancelled", [])]
                if reading["is_cancelled"]
                else [(reading["routes"][name][-1], ["left"])]
            )
            check("offline", found in wanted, f"{name} of {reading['args']} ended as {found}")
    for done in events["returned"]:
        is_refused = done["status"] in (1, 2) and not done["out"] and "forgotten" in done["err"]
        check(
            "offline",
            is_refused,
            f"{done['args']} gave {done['status']} once forgotten: {done['err']}",
        )


def falsehoods(events):
    """The history that is falsified has no outage, so these add what one would have left."""
    done = {"args": [], "status": 0, "err": "", "out": [], "t": 0}
    trios = {
        f"@registry-{it}": [f"n{(3 * it + each) % 14}" for each in range(3)] for it in range(PANELS)
    }
    run, first = events["run"][0], events["first layout"][0]
    large = [(run, "nodes", 14), (run, "places", 28), (first, "places", {})]
    yield "panels", large
    yield "panels", [*large, (first, "registries", trios | {"@registry-4": ["n0", "n1", "n13"]})]
    yield (
        "panels",
        [*large, (first, "registries", trios), (first, "places", {"a": ["n0", "n1", "n3"]})],
    )
    zones = {f"n{it}": "abc"[it % 3] for it in range(6)}
    groups = {"places": {"a": ["n0", "n1", "n3"]}, "registries": {}, "keepers": [], "zones": zones}
    yield "zones", [(events, "zone layout", [done | groups])]
    yield "offline", [(events, "avoiding", [done | {"status": 1}])]
    yield "offline", [(events, "returned", [done | {"out": [{"id": "late"}]}])]
    outcome = {"id": "a", "status": "done", "result": "depot-0", "output": ["left"]}
    yield (
        "offline",
        [(events, "avoided", [done | {"ids": ["a"], "out": [outcome], "is_cancelled": True}])],
    )
