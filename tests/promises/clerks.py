"""The load from outside: transactions over HTTP, `table load` and `dump`, tokens, and questions to any node."""

import hashlib
import itertools
import random

import bidders
import crew
from harness import from_lines, to_lines

RETRIED = ("silent", "unavailable", "busy")
GETS = [{"get": {"key": "ticket"}}, {"get": {"key": "last"}}]
# A node may answer a few gets in another way than a scan.
READS = [{"operations": GETS}, {"operations": [*GETS, {"scan": {"prefix": "a/"}}]}]


def bulk(version, key, size):
    return [version, hashlib.shake_128(f"{version}/{key}".encode()).hexdigest(size // 2)]


def rows_in(text):
    """Keeps each row's version, and whether its bulk is what was loaded with that version."""
    return [
        [
            row["place"],
            row["key"],
            row["value"][0],
            row["value"] == bulk(row["value"][0], row["key"], len(row["value"][1])),
        ]
        for row in from_lines(text)
    ]


def place_names(lines):
    return [place["listing"]["name"] for line in lines for place in line.get("places", ())]


class Clerks:
    def __init__(self, nodes, places, waves):
        self.nodes, self.places, self.waves, self.settings = nodes, places, waves, nodes.settings
        self.tokens = []
        self.last_looks = []  # What `loads` want done once every node has been killed and started again.
        self.last_calls = []  # The same, but only once, and they may change things.

    def rng(self, tag):
        return random.Random(f"{self.settings['seed']}/clerk/{tag}")

    def start(self, stop):
        jobs = [self.load_and_dump, self.ask_around, self.ask_status] * bool(
            self.settings["tellers"]
        )
        # Each grant makes a new map, which could hide that a node is stuck with an old one. So some runs have none.
        if self.rng("whether to grant").random() < self.settings["grants_share"]:
            jobs += [self.grant_and_revoke, self.try_tokens]
        rivals = range(bidders.RIVALS * bool(self.settings["tellers"]))
        bidding = [crew.start(bidders.keep_bidding, self, stop, tag) for tag in rivals]
        return bidding + [crew.start(job, stop) for job in jobs]

    def start_tellers(self, stop):
        return [crew.start(self.teller, stop, tag) for tag in range(self.settings["tellers"])]

    def any_node(self, rng):
        return rng.choice(self.nodes.reachable())

    def insist(self, rng, role, path, body, method="POST", **about):
        """Tries node after node, until there is an answer that no retry would change."""
        with self.nodes.calling(path):
            while not crew.aborted.is_set():
                done = self.nodes.ask(role, self.any_node(rng), method, path, body, **about)
                if done["code"] not in RETRIED:
                    return done
                crew.aborted.wait(0.05)

    def teller(self, stop, tag):
        """Every write takes a ticket, and counts itself in a row of its own."""
        rng, sessions, written = self.rng(tag), {}, []
        for serial in itertools.count():
            if stop.wait(self.settings["teller_gap_s"]):
                return
            place, marker, choice = (
                rng.choice(self.places.open()),
                f"u/{tag}/{serial}",
                rng.random(),
            )
            path, about = f"places/{place}/tables/manifests", {"place": place, "marker": marker}
            write = [
                {"add": {"key": key, "amount": 1}} for key in ("ticket", f"a/{serial % 5}", marker)
            ]
            if choice < 0.5:
                for body in rng.sample(READS, len(READS)):
                    self.nodes.ask("read", self.any_node(rng), "POST", path, body, place=place)
            elif choice < 0.65:
                self.nodes.ask(
                    "write", self.any_node(rng), "POST", path, {"operations": write}, **about
                )
            elif choice < 0.68:
                doomed = write + [
                    {"put": {"key": "text", "value": "a"}},
                    {"add": {"key": "text", "amount": 1}},
                ]
                self.nodes.ask(
                    "write",
                    self.any_node(rng),
                    "POST",
                    path,
                    {"operations": doomed},
                    is_doomed=True,
                    **about,
                )
            elif choice < 0.75 and written:
                path, body, about = rng.choice(written[-12:])
                self.nodes.ask("write", self.any_node(rng), "POST", path, body, **about)
            else:
                if place not in sessions:
                    opened = self.insist(
                        rng, "session", f"places/{place}/sessions", None, place=place
                    )
                    if not opened or opened["code"]:
                        continue
                    sessions[place] = {"session": opened["out"][0]["session"], "number": 0}
                sessions[place] = sessions[place] | {"number": sessions[place]["number"] + 1}
                body = {"operations": write, "once": sessions[place]}
                self.insist(rng, "write", path, body, **about)
                written.append((path, body, about))

    def ambush(self, node):
        """Has reads waiting at a node when its fault ends, and it may still take itself for their places' leader."""

        def read(place, body):
            path = f"places/{place}/tables/manifests"
            self.nodes.ask("read", node, "POST", path, body, place=place)

        for place, body in itertools.product(self.places.open()[:30], READS):
            crew.start(read, place, body)
        for batch, _ in self.waves.acknowledged[-6::3]:
            crew.start(
                lambda batch=batch: self.nodes.ask(
                    "stream", node, "GET", f"batches/{batch}/results", batch=batch
                )
            )
        crew.start(
            lambda: self.nodes.ask("places", node, "GET", "map?current=true", keep=place_names)
        )
        crew.aborted.wait(0.1)

    def load_and_dump(self, stop):
        """Only this thread writes `inventory`, so each dump has to be exactly what it has loaded."""
        rng = self.rng("tables")
        for version in itertools.count(1):
            if stop.wait(0.5):
                return
            places, size = self.places.open(), self.settings["row_bytes"]
            keys = sorted({(rng.choice(places), f"k{rng.randrange(20)}") for _ in range(30)})
            rows = [
                {"place": place, "key": key, "value": bulk(version, key, size)}
                for place, key in keys
            ]
            self.nodes.run(
                "load",
                "table",
                "load",
                "inventory",
                stdin=to_lines(rows),
                keys=keys,
                version=version,
            )
            if rng.random() < 0.4:
                self.dump()

    def dump(self):
        self.nodes.run("dump", "table", "dump", "inventory", parse=rows_in)

    def grant_and_revoke(self, stop):
        rng = self.rng("grants")
        for serial in itertools.count():
            owner = f"owner{serial}"
            args = ["token", "create", owner, "--tables", "manifests"]
            done = self.nodes.run("grant", *args, parse=str.split, owner=owner)
            if done["status"] == 0:
                self.tokens.append((owner, done["out"][0]))
            if stop.wait(1 + 3 * rng.random()):
                return
            if done["status"] == 0 and len(self.tokens) % 4 != 1 and len(self.tokens) > 2:
                owner = self.tokens[-3][0]
                self.nodes.insist(
                    "revoke", "token", "revoke", owner, parse=str.splitlines, owner=owner
                )

    def try_tokens(self, stop):
        rng = self.rng("tokens")
        while not stop.wait(0.05):
            if self.tokens:
                owner, token = rng.choice(self.tokens[-8:])
                place = rng.choice(self.places.lasting)
                path, is_allowed = rng.choice(
                    [(f"places/{place}/tables/manifests?limit=1", True), ("map", True)] * 2
                    + [(f"places/{place}/tables/inventory?limit=1", False), ("tokens", False)]
                    + [
                        ("batches/w0/launches/w0a0", False),
                        ("batches/%40ann%2Fw10/launches/w10a0", False),
                    ]
                )
                self.nodes.ask(
                    "token",
                    self.any_node(rng),
                    "GET",
                    path,
                    token=token,
                    owner=owner,
                    is_allowed=is_allowed,
                    keep=lambda _: [],
                )

    def try_valid_token(self):
        """In a whole cluster, every node has to take a token that was never revoked."""
        for node in self.nodes.nodes:
            for _ in range(20):
                done = self.nodes.ask(
                    "view", node, "GET", "map", token=self.waves.owner_token, keep=lambda _: []
                )
                if done["status"] == 200 or crew.aborted.wait(0.5):
                    break
            self.nodes.history.write("valid token", node=node, code=done["code"])

    def ask_around(self, stop):
        """Asks any node about a launch that was acknowledged, or for all the results of its batch."""
        rng = self.rng("questions")
        while not stop.wait(0.15):
            if self.waves.acknowledged:
                batch, name = rng.choice(self.waves.acknowledged[-12:])
                if rng.random() < 0.2:
                    self.nodes.ask(
                        "places", self.any_node(rng), "GET", "map?current=true", keep=place_names
                    )
                elif rng.random() < 0.8:
                    self.nodes.ask(
                        "follow",
                        self.any_node(rng),
                        "GET",
                        f"batches/{batch}/launches/{name}",
                        batch=batch,
                        id=name,
                    )
                else:
                    self.nodes.ask(
                        "stream",
                        self.any_node(rng),
                        "GET",
                        f"batches/{batch}/results{rng.choice(['', '?wait=true'])}",
                        batch=batch,
                    )

    def ask_status(self, stop):
        """Only the time of `status` is judged. The other views are asked to see that they harm nothing."""
        rng = self.rng("views")
        while not stop.wait(2):
            self.nodes.run("status", "status", "--json", parse=lambda _: [])
            batch = rng.choice([*self.waves.pending(), "veterans"])
            for path in (
                "overview",
                "stuck?older_than=0",
                "batches",
                f"batches/{batch}/launches/{batch}a1/agents?full=true",
            ):
                self.nodes.ask(
                    "view", self.any_node(rng), "GET", path, keep=lambda _: [], timeout_s=0.5
                )
