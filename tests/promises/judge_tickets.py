"""Judges the tickets that agents and outside clients took, against each other and against the last dump.

A counter is a (place, series). Its tickets give an order of the steps at that place, so checking that the history is
linearizable needs no search.
"""

# ruff: noqa: B023 (`check` calls a message's function at once, or never)

import collections

NEVER = float("inf")
NOTHING_DONE = ("invalid", "busy", "too_large", "no_such_place", "no_such_table")


class Tickets:
    def __init__(self, events, verdict, timeline):
        self.events, self.check, self.timeline = events, verdict.check, timeline
        self.journals = {
            done["place"]: dict(done["out"]) for done in events["journal"] if done["status"] == 0
        }
        self.claims = collections.defaultdict(
            dict
        )  # counter: {ticket: the row that its taker wrote, if any}
        self.timed = collections.defaultdict(
            list
        )  # counter: [(began, ended, ticket, is a write, who)]
        self.follows = {}  # For each (counter, ticket) of an agent, the one that it took before.
        self.unreported = set()  # Launches of which nobody can say how far they ran.
        self.written_off = {}  # Those of them that were reported lost, and between which times they may have run.
        self.furthest = collections.defaultdict(
            int
        )  # For each agent, the number of its last entry in any dump.
        for row in (
            row for rows in self.journals.values() for row in rows.values() if isinstance(row, str)
        ):
            who, number, _ = row.split()
            self.furthest[who] = max(self.furthest[who], int(number))

    def claim(self, counter, ticket, row):
        claims = self.claims[counter]
        self.check(
            "effects once",
            ticket not in claims,
            lambda: f"ticket {ticket} of {counter} went to {claims[ticket]} and {row}",
        )
        claims[ticket] = row

    def agent(self, who, chain, read_at):
        """A step is durable before its agent is seen anywhere else, which bounds when it took effect."""
        durable_by, later = read_at, None
        for step in reversed(chain):
            place, series, ticket, row, began, _ = step
            if later:
                self.follows[later[:2], later[2]] = (place, series), ticket
                durable_by = later[5] if later[0] != place else durable_by
            self.claim((place, series), ticket, row)
            self.timed[place, series].append((began, durable_by, ticket, True, who))
            later = step

    def judge(self):
        self.errors()
        self.writes()
        self.reads()
        for place, rows in self.journals.items():
            self.journal(place, rows)
        self.real_time()
        self.program_order()

    # Outside clients

    def errors(self):
        for asked in self.events["read"] + self.events["write"] + self.events["session"]:
            code, place = asked["code"], asked["place"]
            self.check(
                "known",
                code not in ("no_such_place", "no_such_table"),
                f"{asked['node']} answered {code} for {place} at {asked['ended']:.2f}",
            )
            allowed = [
                None,
                "silent",
                "unavailable",
                "busy",
                "superseded",
                "no_such_place",
                "no_such_table",
            ]
            allowed += ["outcome_unknown"] * (
                asked["role"] == "write" and "once" not in asked["body"]
            )
            allowed += ["invalid"] * asked.get("is_doomed", False) + [
                "place_retired"
            ] * self.timeline.may_be_gone(place, asked["ended"])
            self.check(
                "commands",
                code in allowed,
                lambda: f"{asked['node']} answered {asked['out']} at {asked['ended']:.2f}",
            )

    def writes(self):
        tries = collections.defaultdict(list)
        for asked in self.events["write"]:
            tries[asked["place"], asked["marker"]].append(asked)
        for (place, marker), asks in tries.items():
            confirmed = [asked for asked in asks if asked["status"] == 200]
            applied = self.journals[place].get(marker, 0) if place in self.journals else None
            if asks[0].get("is_doomed") or all(asked["code"] in NOTHING_DONE for asked in asks):
                self.check(
                    "atomic",
                    not confirmed and not applied,
                    f"the refused write {marker} applied at {place}",
                )
            if (
                "once" not in asks[0]["body"]
                and asks[0]["code"] == "unavailable"
                and asks[0]["began"] > self.timeline.upgraded_at
            ):
                self.check(
                    "safe retry", not applied, f"{marker} was `unavailable`, and applied at {place}"
                )
            self.check(
                "write once", (applied or 0) <= 1, f"{marker} applied {applied} times at {place}"
            )
            if confirmed:
                answers = [asked["out"][0]["answers"] for asked in confirmed]
                is_same = answers == answers[:1] * len(answers) and answers[0][2]["value"] == 1
                self.check(
                    "write once", is_same, lambda: f"{marker} at {place} was answered {answers}"
                )
                self.check(
                    "durable", applied != 0, f"the confirmed write {marker} is gone from {place}"
                )
                self.claim((place, "t"), answers[0][0]["value"], None)
                self.timed[place, "t"].append(
                    (asks[0]["began"], confirmed[0]["ended"], answers[0][0]["value"], True, marker)
                )

    def reads(self):
        for asked in self.events["read"]:
            if asked["status"] == 200:
                place, (ticket, last, *scans) = (
                    asked["place"],
                    [each.get("value") for each in asked["out"][0]["answers"]],
                )
                for parts in scans:
                    total = sum(amount for _, amount in parts)
                    self.check(
                        "atomic",
                        total == (ticket or 0),
                        f"a read at {place} saw {ticket} tickets, and parts that add up to {total}",
                    )
                self.timed[place, "t"].append(
                    (
                        asked["began"],
                        asked["ended"],
                        ticket or 0,
                        False,
                        f"a read at {asked['node']}",
                    )
                )
                if last and place in self.journals:
                    row = self.journals[place].get(last[0])
                    self.check(
                        "durable",
                        row == last[1],
                        f"a client saw {last} at {place}, which ends with {row}",
                    )

    # The last dump

    def journal(self, place, rows):
        queued = max([int(key[6:]) for key in rows if key.startswith("queue/")], default=0)
        for series, count in (("t", rows.get("ticket", 0)), ("q", queued)):
            claims, bare = self.claims[place, series], 0
            for ticket, row in claims.items():
                found = rows.get(f"{series}{ticket}")
                self.check(
                    "durable",
                    found == row and ticket <= count,
                    lambda: f"{row} took {series}{ticket} of {place}, which has {found}",
                )
            for ticket in range(1, count + 1):
                row = rows.get(f"{series}{ticket}")
                bare += row is None
                if row is not None:
                    self.account((place, series), ticket, row)
            writes = (
                sum(value for key, value in rows.items() if key.startswith("u/"))
                if series == "t"
                else 0
            )
            self.check(
                "atomic",
                bare == writes,
                f"{bare} tickets of {place} in {series} have no agent, and clients took {writes}",
            )
        total = sum(value for key, value in rows.items() if key.startswith("a/"))
        self.check(
            "atomic", total == rows.get("ticket", 0), f"the parts at {place} add up to {total}"
        )

    def account(self, counter, ticket, row):
        who, number, _ = row.split()
        launch, is_claimed = who.split(".")[0], ticket in self.claims[counter]
        if launch.startswith("impostor-"):
            was_closed = any(
                launch.startswith(f"impostor-{done['batch']}a") for done in self.events["reopen"]
            )
            return self.check(
                "closed" if was_closed else "first wins", False, f"{launch} ran at {counter[0]}"
            )
        self.check(
            "one copy",
            is_claimed or launch in self.unreported,
            lambda: f"no run accounts for {ticket} of {counter}: {row}",
        )
        if not is_claimed:
            other = self.follows.setdefault((who, number), (counter, ticket))
            self.check(
                "one copy",
                other == (counter, ticket),
                lambda: f"entry {number} of {who} is at {other} and {counter}",
            )
            if launch in self.written_off:
                self.timed[counter].append(
                    (*self.written_off[launch], ticket, True, f"{who}, reported lost,")
                )

    # Order

    def real_time(self):
        for counter, calls in self.timed.items():
            ended, highest, passed, witness = sorted(calls, key=lambda call: call[1]), 0, 0, None
            final = (
                self.journals.get(counter[0], {}).get("ticket", NEVER)
                if counter[1] == "t"
                else NEVER
            )
            for began, _, ticket, is_write, who in sorted(calls, key=lambda call: call[0]):
                while passed < len(ended) and ended[passed][1] < began:
                    if ended[passed][2] > highest:
                        highest, witness = ended[passed][2], ended[passed][4]
                    passed += 1
                is_current = highest + is_write <= ticket <= final
                self.check(
                    "current",
                    is_current,
                    lambda: (
                        f"{who} saw {ticket} of {counter} at {began:.2f}, and {witness} had seen {highest} of {final}"
                    ),
                )

    def program_order(self):
        """Some one order of all steps must agree with every agent's and every counter's."""
        queues = {
            counter: collections.deque(sorted(claims)) for counter, claims in self.claims.items()
        }
        done, has_moved = {None}, True
        while has_moved:
            has_moved = False
            for counter, queue in queues.items():
                while queue and self.follows.get((counter, queue[0])) in done:
                    done.add((counter, queue.popleft()))
                    has_moved = self.check("program order", True, "")
        stuck = [(counter, queue[0]) for counter, queue in queues.items() if queue]
        self.check("program order", not stuck, f"no order explains {stuck[:3]}")
