"""Judges batches: acknowledgements, readings, and each outcome against the source of its agents."""

# ruff: noqa: B023 (`check` calls a message's function at once, or never)

import collections
import json

import oracle
import refusals

NEVER = float("inf")
LONGEST_DOUBT_S = 10  # From a healing.
LONGEST_WAIT_S = 35  # Of any other hop or sleep, while no fault holds.
SLACK_S = (
    0.02  # Agents round their times to a millisecond, and a step's clock may run a little ahead.
)


def by_batch(events):
    batches = collections.defaultdict(list)
    for event in events:
        batches[event["batch"]].append(event)
    return batches


def printed_trails(outcome, check, is_sorted):
    printed, latest = collections.defaultdict(list), {}
    for line in outcome["output"]:
        who, number, *entry = line.split()
        check(
            "output",
            int(number) == len(printed[who]),
            f"{who} printed entry {number} after {len(printed[who])} others",
        )
        printed[who].append([int(word) if word.isdigit() else word for word in entry])
        place, series, ticket = printed[who][-1][:3]
        if is_sorted and series != "refused":
            check(
                "causal output",
                ticket > latest.get((place, series), 0),
                f"`{line}` comes after a later ticket",
            )
            latest[place, series] = ticket
    return printed


def lines_by_agent(text):
    lines = collections.defaultdict(str)
    for line in text.splitlines(keepends=True):
        lines[line.partition(" ")[0]] += line
    return lines


def variable(report, name):
    frames = (report.get("state") or {}).get("frames", ())
    return next(
        (frame["variables"][name] for frame in reversed(frames) if name in frame["variables"]), None
    )


class Launches:
    def __init__(self, events, verdict, timeline, tickets):
        self.events, self.check, self.totals = events, verdict.check, verdict.totals
        self.timeline, self.tickets = timeline, tickets
        roles = ("launch", "repeat", "results", "stream", "follow", "cancel", "forget", "inspect")
        self.calls = {role: by_batch(events[role]) for role in roles}

    def judge(self):
        for wave in self.events["wave"]:
            self.wave(wave)
        for flood in self.events["flood"]:
            self.flood(flood)
        for done in self.events["repeat"]:
            is_named = refusals.has_conflict(done) or refusals.has_given_up(done)
            may_be_unknown = self.is_harmed(done, 0) and not done["out"]
            self.check(
                "conflict",
                (is_named and not done["out"]) or may_be_unknown,
                f"impostors in {done['batch']} got {done['status']} and {done['out']}",
            )
        for done in self.events["early results"]:
            self.check(
                "attempts",
                done["status"] == 1,
                f"{done['args']} gave {done['status']} for an unfinished batch",
            )
        for event in self.events["upgraded"]:
            for batch in event["batches"]:
                is_read = any(
                    done["status"] == 0 and done["began"] > event["t"]
                    for done in self.calls["results"][batch]
                )
                self.check("upgrade", is_read, f"{batch} could not be read after the upgrade")
        for done in self.events["reopen"]:
            self.check(
                "closed",
                not (done["is_forgotten"] and (done["out"] or done["status"] == 0)),
                f"the forgotten {done['batch']} took {done['out']}",
            )

    # Batches

    def has_given_up(self, done, began):
        return refusals.has_given_up(done) and self.timeline.had_fault(began, done["ended"])

    def is_harmed(self, done, began):
        """Whether losses excuse a command. One alone excuses it only if it names a place that is going."""
        ended, places = done["ended"], done.get("places", ())
        is_hidden = self.timeline.may_hide_launches(ended) and (
            done["args"][0] != "launch" or "lost" in done["err"]
        )
        has_met_one = any(it == "newest" or self.timeline.may_be_gone(it, ended) for it in places)
        return bool(self.timeline.losses_during(began, ended)) and (is_hidden or has_met_one)

    def outcomes(self, batch, began, ids, homes, is_raced=False):
        """Judges the commands of a batch. Returns each id's first outcome, and when that was read."""
        acknowledged, outcomes, read_at = {}, {}, {}
        for role in ("launch", "repeat", "cancel", "forget"):
            for done in self.calls[role][batch]:
                self.totals["fair refusals"] += self.has_given_up(done, began)
                is_excused = self.is_harmed(done, began)
                if role == "cancel":
                    known = acknowledged.keys() & done["ids"]
                    is_excused &= all(homes(name) & self.timeline.lost for name in known)
                is_excused |= self.has_given_up(done, began)
                is_excused = is_excused or (
                    (is_raced or role == "repeat") and refusals.has_conflict(done)
                )
                self.check(
                    "commands",
                    done["status"] == 0 or is_excused or done.get("is_broken"),
                    f"{role} of {batch} gave {done['status']}: {done['err']}",
                )
                if role == "launch":
                    answered = [line["id"] for line in done["out"]]
                    self.check(
                        "commands",
                        done["status"] != 0 or sorted(answered) == sorted(ids),
                        f"launch of {batch} exited 0 with {len(answered)} of {len(ids)}",
                    )
                    acknowledged = dict.fromkeys(answered, done) | acknowledged
        for reading in self.calls["results"][batch] + self.calls["stream"][batch]:
            lines = [line for line in reading["out"] if "id" in line]
            seen = {line["id"] for line in lines}
            self.check(
                "one outcome",
                len(seen) == len(lines) and seen <= set(ids),
                f"a reading of {batch} repeats an id, or invents one",
            )
            may_fail = reading.get("may_fail") or self.has_given_up(reading, began)
            self.totals["fair refusals"] += self.has_given_up(reading, began)
            if reading["role"] == "results":
                claims_all = reading["status"] == 0
                is_excused = may_fail or self.is_harmed(reading, began)
                self.check(
                    "commands",
                    claims_all or is_excused,
                    f"results of {batch} gave {reading['status']}: {reading['err']}",
                )
            else:
                claims_all = reading["status"] == 200 and len(lines) == len(reading["out"])
                self.check(
                    "never lost",
                    reading["code"] != "no_such_batch",
                    f"{reading['node']} denied that {batch} exists",
                )
            does_wait = "--wait" in reading.get("args", ()) or "wait=" in reading.get("path", "")
            for name, sent in acknowledged.items():
                # After a loss, only a launch whose own home was lost may be missing, and then not with status 0.
                is_partial = (
                    reading["role"] == "stream" or may_fail or homes(name) & self.timeline.lost
                )
                if sent["ended"] > reading["began"] and (
                    sent.get("is_again") or self.has_given_up(sent, began)
                ):
                    continue  # The script has been told that a launcher was given up.
                if (claims_all or not is_partial) and (
                    does_wait or read_at.get(name, NEVER) < reading["began"]
                ):
                    promise = "streaming" if sent["ended"] > reading["began"] else "never lost"
                    self.check(
                        promise,
                        name in seen,
                        lambda: (
                            f"{reading['role']} gave {reading['status']} at {reading['ended']:.1f}, without {name}"
                        ),
                    )
            for line in lines:
                self.compare(line, outcomes, homes(line["id"]))
                read_at[line["id"]] = min(reading["ended"], read_at.get(line["id"], NEVER))
        for asked in self.calls["follow"][batch]:
            is_denied = (
                asked["code"] in ("no_such_batch", "no_such_launch")
                and not homes(asked["id"]) & self.timeline.lost
            )
            self.check(
                "never lost",
                not is_denied,
                f"{asked['node']} answered {asked['code']} for {asked['id']} at {asked['ended']:.1f}",
            )
            if (
                asked["status"] == 200
                and asked["id"] in outcomes
                and not homes(asked["id"]) & self.timeline.lost
            ):
                answer, outcome = asked["out"][0], outcomes[asked["id"]]
                whole = "".join(
                    f"{line}\n" for line in outcome["output"] + outcome.get("output_after_gap", [])
                )
                # Only the outcome is sorted. The stream has the agents' lines in the order of their arrival.
                final = lines_by_agent(whole)
                is_start = all(
                    final[who].startswith(text)
                    for who, text in lines_by_agent(answer["output"]).items()
                )
                self.check(
                    "output",
                    whole.startswith(answer["output"]) if answer["outcome"] else is_start,
                    f"the output of {asked['id']} changed",
                )
                if answer["outcome"]:
                    self.compare(
                        answer["outcome"] | {"output": outcomes[asked["id"]]["output"]},
                        outcomes,
                        set(),
                    )
        return outcomes, read_at

    def compare(self, outcome, outcomes, homes):
        first = outcomes.setdefault(outcome["id"], outcome)
        # Only two places that are lost together can take both copies.
        is_excused = kind_of(outcome) == "PlaceLost" and any(
            map(self.timeline.was_lost_with_another, homes & self.timeline.lost)
        )
        self.check(
            "one outcome",
            first == outcome or is_excused,
            lambda: (
                f"the outcome of {outcome['id']} changed from {kind_of(first)} to {kind_of(outcome)}"
            ),
        )

    def wave(self, wave):
        batch, candidates = wave["batch"], collections.defaultdict(list)
        for launch in wave["launches"] + wave["rivals"]:
            candidates[launch["id"]].append(launch)

        def homes(name):
            return self.timeline.homes({launch["place"] for launch in candidates.get(name, ())})

        outcomes, read_at = self.outcomes(
            batch, wave["t"], list(candidates), homes, bool(wave["rivals"])
        )
        for name, launches in candidates.items():
            self.totals["launches"] += 1
            outcome = outcomes.get(name)
            if outcome is None or (len(launches) > 1 and outcome["status"] != "done"):
                self.tickets.unreported.update(launch["args"][0] for launch in launches)
                is_excused = outcome is None or any(
                    self.may_fail(launch, kind_of(outcome), read_at[name]) for launch in launches
                )
                self.check(
                    "meaning", is_excused, lambda: f"{name} failed: {json.dumps(outcome['error'])}"
                )
                continue
            winners = [
                each
                for each in launches
                if outcome["status"] != "done" or each["args"][0] in outcome["result"]
            ]
            if self.check(
                "first wins",
                winners,
                lambda: f"{name} has the result of {sorted(outcome['result'])}",
            ):
                for done in self.calls["launch"][batch] if wave["rivals"] else ():
                    has_won, was_told = (
                        done.get("is_rival", False) == (winners[0] in wave["rivals"]),
                        name in [line["id"] for line in done["out"]],
                    )
                    is_excused = has_won and (
                        refusals.has_given_up(done) or self.is_harmed(done, wave["t"])
                    )
                    self.check(
                        "conflict",
                        has_won == was_told or is_excused,
                        f"{winners[0]['args'][0]} ran, and a launcher was told otherwise",
                    )
                Run(self, batch, winners[0], outcome, (wave["t"], read_at[name])).judge()

    def may_fail(self, launch, kind, time):
        """For a launch that may have won a race, of which no more is known."""
        if kind == "Refused":
            return self.timeline.may_be_gone(launch["place"], time)
        stops = {stop[0] for route in launch["args"][1]["routes"] for stop in route}
        losses = self.timeline.losses_during(0, time)
        used = stops | self.timeline.homes({launch["place"]})
        return kind == "PlaceLost" and bool(losses & used or (losses and "newest" in stops))

    def flood(self, flood):
        batch, runners, sums = flood["batch"], flood["runners"], collections.Counter()
        outcomes, _ = self.outcomes(
            batch, flood["t"], [str(index) for index in range(len(runners))], lambda _: set()
        )
        is_whole = len(outcomes) == len(runners)
        for name, outcome in outcomes.items():
            number, stops, _ = runners[int(name)]
            expected = oracle.runner(number, stops, flood["places"], sums)
            is_whole &= self.check(
                "meaning",
                outcome.get("result") == expected,
                lambda: f"{batch}/{name} gave {json.dumps(outcome)}",
            )
            self.totals.update(launches=1, hops=stops)
        for place, rows in self.tickets.journals.items() if is_whole else ():
            total = rows.get(f"sum/{batch}", 0)
            self.check(
                "effects once",
                total == sums[place],
                f"{batch} added {total} at {place}, not {sums[place]}",
            )


def kind_of(outcome):
    return outcome["error"]["type"] if outcome["status"] == "failed" else "done"


class Run:
    """One launch of `rover.py`, and its outcome."""

    def __init__(self, launches, batch, launch, outcome, span):
        self.check, self.totals, self.timeline = launches.check, launches.totals, launches.timeline
        self.tickets, self.calls = launches.tickets, launches.calls
        self.batch, self.launch, self.outcome, self.span = batch, launch, outcome, span
        self.name, self.plan = launch["args"]
        # The release gave its lines no stamps, and `waypoint run` prints them as they arrive.
        is_streamed = any(done["args"][0] == "run" for done in self.calls["results"][batch])
        is_sorted = span[0] > self.timeline.upgraded_at and not is_streamed
        self.routes, self.printed = (
            oracle.routes_of(launch),
            printed_trails(outcome, self.check, is_sorted),
        )

    def judge(self):
        outcome, name = self.outcome, self.name
        kinds = {kind_of(outcome)} | {report["error"]["type"] for report in outcome["failures"]}
        cancels = [
            done for done in self.calls["cancel"][self.batch] if self.launch["id"] in done["ids"]
        ]
        if any(stop[1] == 3600 for route in self.routes.values() for stop in route) or cancels:
            self.check(
                "cancel", cancels or kinds != {"done"}, f"{name} slept for less than its hour"
            )
        expected = {"raise": "ValueError", None: "done"}.get(
            self.plan.get("ending"), "BudgetExceeded"
        )
        if "PlaceLost" in kinds:
            self.lost()
        elif kind_of(outcome) == "Refused":
            self.check(
                "refusal",
                self.timeline.may_be_gone(self.launch["place"], self.span[1]),
                f"{name} was refused by an open place",
            )
        elif "Cancelled" in kinds and cancels:
            planned = {"Cancelled", expected, "ValueError" if self.plan.get("failing") else None}
            text = f"the cancelled {name} ended as {sorted(kinds)}"
            self.check("meaning", kinds <= planned, text)
            self.cancelled(cancels[0])
        elif not self.check(
            "meaning",
            kind_of(outcome) == expected,
            lambda: f"{name} ended as {sorted(kinds)}: {json.dumps(outcome.get('error'))}",
        ):
            self.tickets.unreported.add(name)
        elif expected == "done":
            self.done(outcome["result"])
        else:
            self.failed(name, outcome)
            self.ended_in_place()

    def lost(self):
        stops = {stop[0] for route in self.routes.values() for stop in route}
        used = stops | self.timeline.homes({self.launch["place"]})
        losses = self.timeline.losses_during(*self.span)
        has_cause = (
            losses & used
            or (losses and "newest" in stops)
            or self.timeline.when(self.launch["place"], "losing") < self.span[1]
        )
        if (
            self.plan["kind"] == "solo"
            and not self.plan["loud"]
            and not self.timeline.homes({self.launch["place"]}) & losses
        ):
            # It owed its home nothing, so it can have been lost only where it had yet to go or to leave.
            ahead = list(oracle.entries_of(self.routes[self.name]))[
                self.tickets.furthest.get(self.name, -1) + 1 :
            ]
            has_cause = {stop for stop, _, _ in ahead} & (losses | {"newest"})
        self.check(
            "loss", has_cause, f"{self.name} was reported lost, but used none of {sorted(losses)}"
        )
        # Two losses can take both copies of the arguments, if one is that of its home.
        is_hidden = len(losses) > 1 and self.timeline.homes({self.launch["place"]}) & losses
        if kind_of(self.outcome) == "PlaceLost" and not is_hidden:
            self.check(
                "loss",
                self.name in json.dumps((self.outcome["state"] or {}).get("frames")),
                f"the PlaceLost report of {self.name} lacks its arguments",
            )
        self.totals["launches lost with a place"] += 1
        self.tickets.unreported.add(self.name)
        self.tickets.written_off[self.name] = self.span

    def cancelled(self, cancel):
        self.totals["launches cancelled"] += 1
        for who, route in self.routes.items():
            self.trail(who, route, self.printed[who], is_whole=False)
        if self.plan["kind"] == "solo":
            self.ended_in_place()
        progress = variable(self.outcome, "progress")
        if progress is not None and self.plan["kind"] == "solo":
            count = len(self.printed[self.name])
            self.check(
                "report",
                progress == str(count),
                f"{self.name} made {count} entries, and its report says {progress}",
            )

    def ended_in_place(self):
        """It is reported where its last step was. A cancel may also take effect before `go` returns."""
        trail, place = self.printed[self.name], self.outcome.get("place")
        position = self.launch["place"]
        for entry in trail:
            position = entry[3] if entry[1] == "refused" else entry[0]
        ahead = [stop for stop, _, _ in oracle.entries_of(self.routes[self.name])][len(trail) :][:1]
        is_right = place in (None, position, *ahead) or ahead == ["newest"]
        self.check("report", is_right, f"{self.name} was last at {position}, and ended at {place}")

    def failed(self, who, report):
        trail = self.printed[who]
        self.trail(who, self.routes[who], trail, is_whole=True)
        progress = variable(report, "progress")
        self.check(
            "report",
            progress == str(len(trail)),
            f"{who} made {len(trail)} entries, and its report says {progress}",
        )
        for done in self.calls["inspect"][self.batch] if who == self.name else ():
            answer = done["out"][0] if done["out"] else {}
            if (
                done["id"] == self.launch["id"]
                and done["status"] == 0
                and not answer["unreachable"]
            ):
                is_whole = answer["complete"] and answer["trails"] == [repr(trail)]
                is_excused = self.timeline.homes({self.launch["place"]}) & self.timeline.lost
                self.check(
                    "report",
                    is_whole or is_excused,
                    f"the whole state of {who} is not its last: {answer}",
                )

    def done(self, reports):
        name, plan, outcome = self.name, self.plan, self.outcome
        if not self.check(
            "meaning",
            reports.keys() == self.routes.keys(),
            f"{name} has the agents {sorted(reports)}",
        ):
            return
        dead, failing = (
            len(plan["routes"][0]) * (plan["kind"] == "brood"),
            [f"{name}.{index}" for index in plan.get("failing", ())],
        )
        self.check(
            "messages",
            outcome["dead_letters"] == dead,
            f"{name} has {outcome['dead_letters']} dead letters, not {dead}",
        )
        failures = {report["error"]["message"]: report for report in outcome["failures"]}
        is_right = sorted(failures) == sorted(failing) and len(outcome["failures"]) == len(failing)
        self.check(
            "report",
            is_right,
            lambda: f"{name} reports the failures {sorted(failures)}, not {failing}",
        )
        for who, report in reports.items():
            if report is None:
                if self.check("meaning", who in failures, f"joining {who} failed"):
                    self.failed(who, failures[who])
                continue
            weight = self.trail(who, self.routes[who], report["trail"], is_whole=True)
            if weight is not None and "weight" in report:
                self.check(
                    "state",
                    weight == report["weight"],
                    f"the cargo of {who} is not what it last recorded",
                )
            self.check(
                "output",
                self.printed[who] == (report["trail"] if plan["loud"] else []),
                f"{who} printed other than it returned",
            )
            self.check(
                "code",
                report["release"] == self.batch,
                f"{who} ran the code of {report['release']}",
            )
            if plan.get("keepsake"):
                self.check(
                    "library",
                    report["keepsake"] == oracle.keepsake(report["trail"]),
                    f"{who} differs from CPython",
                )
        if plan["kind"] == "brood":
            self.check(
                "messages",
                reports[name]["farewells"] == list(range(1, len(reports))),
                f"{name} missed a farewell",
            )
        if plan["kind"] in ("team", "talk", "nest"):
            getattr(self, plan["kind"])(reports)

    def trail(self, who, route, trail, is_whole):
        """Follows the source along what the agent says that it saw. Returns the last weight of its cargo."""
        steps = list(oracle.entries_of(route))
        is_right = len(trail) == len(steps) if is_whole else len(trail) <= len(steps)
        self.check(
            "meaning", is_right, f"{who} made {len(trail)} entries, and its source {len(steps)}"
        )
        word, position, weight, clock, slept, chain = "", None, None, self.span[0] - SLACK_S, 0, []
        if who == self.name:
            position = self.launch["place"]
        for number, ((stop, nap, series), (place, kind, ticket, fourth, left, at)) in enumerate(
            zip(steps, trail)
        ):
            is_right = place == (stop or position or place) or stop == "newest"
            self.check(
                "meaning",
                is_right and kind in (series, "refused"),
                f"entry {number} of {who} is at {place}, not {stop or position}",
            )
            began, ended = left / 1000, at / 1000
            is_timely = clock <= began and began + nap - 0.002 <= ended <= self.span[1] + SLACK_S
            if self.timeline.has_wrong_clocks:
                began, ended = self.span
            else:
                self.check(
                    "time",
                    is_timely,
                    lambda: (
                        f"{who} read {clock}, {began} and, after a sleep of {nap}, {ended}; read by {self.span[1]}"
                    ),
                )
                if ended - began - nap > 3:
                    calm_s = self.timeline.calm_s(began + nap, ended)
                    self.totals["waits of over 10 s with no fault"] += calm_s > 10
                    self.check(
                        "progress",
                        calm_s < LONGEST_WAIT_S,
                        f"{who} waited for {place} until {ended:.1f}, for {calm_s:.1f} s with no fault",
                    )
                if stop and (doubt_s := self.timeline.doubt_s(began, ended)):
                    text = f"{who} was on its way to {place} {doubt_s:.1f} s after a healing, at {ended:.1f}"
                    self.check("doubt", doubt_s <= LONGEST_DOUBT_S, text)
            clock, slept = ended, slept + nap
            if stop == "newest":
                newest = self.timeline.newest_open(began - SLACK_S, ended + SLACK_S)
                self.check(
                    "known",
                    int(place[6:]) >= newest,
                    f"`places()` lacked depot-{newest} for {who} at {began}",
                )
            if kind == "refused":
                self.refusal(
                    who, place, ticket, stop == "newest", (began - SLACK_S, ended + SLACK_S)
                )
                self.check(
                    "refusal",
                    position in (None, fourth) and (fourth != place or ticket != "full"),
                    f"{who} was at {position}, and after a refusal by {place} at {fourth}",
                )
                position = fourth
                continue
            if stop and position not in (None, place):
                is_shut = (
                    min(self.timeline.when(place, "closed"), self.timeline.when(place, "lost"))
                    < began - SLACK_S
                )
                is_shut |= self.timeline.when(place, "adding") > ended + SLACK_S
                is_shut |= self.timeline.has_no_room(place, began - SLACK_S, ended + SLACK_S)
                self.check(
                    "gone", not is_shut, f"{place} was closed or full, and took {who} at {ended}"
                )
            self.totals["hops"] += stop is not None
            position, weight, word = (
                place,
                fourth,
                oracle.digest(f"{word}/{place}/{ticket}/{fourth}/{at}"),
            )
            chain.append(
                (place, kind, ticket, f"{who} {number} {word}", began - SLACK_S, ended + SLACK_S)
            )
        lasted = self.span[1] - self.span[0]  # By the check's own clock, which is never wrong.
        self.check(
            "time",
            slept < lasted + SLACK_S,
            f"{who} slept for {slept} s, and had ended after {lasted:.1f} s",
        )
        self.tickets.agent(who, chain, self.span[1])
        return weight

    def refusal(self, who, place, reason, was_listed, span):
        self.totals[f"refusals as {reason}"] += 1
        if reason == "unknown":
            has_cause = not was_listed and self.timeline.when(place, "added") > span[0]
            return self.check(
                "known", has_cause, f"{who} was told at {span[1]:.2f} that there is no {place}"
            )
        has_cause = (
            self.timeline.may_be_full(place, *span)
            if reason == "full"
            else reason == "retired" and self.timeline.may_be_gone(place, span[1])
        )
        self.check(
            "refusal", has_cause, f"{who} was refused by {place} as {reason} at {span[1]:.2f}"
        )

    def team(self, reports):
        name, lengths = self.name, [len(route) for route in self.plan["routes"]]
        calls = reports[f"{name}.ledger"]["calls"]
        for index in range(1, len(lengths)):
            report = reports[f"{name}.{index}"]
            for sender, receiver, heard in (
                (0, index, report["heard"]),
                (index, 0, reports[name]["heard"]),
            ):
                sent = [
                    [sender, each, oracle.letter(name, sender, receiver, each, self.plan["letter"])]
                    for each in range(lengths[sender])
                ]
                self.totals["messages"] += len(sent)
                is_right = [message for message in heard if message[0] == sender] == sent
                self.check(
                    "messages",
                    is_right,
                    f"in {name}, {receiver} did not get from {sender} what that sent",
                )
            own = [
                (serial, number) for serial, (who, number) in enumerate(calls, 1) if who == index
            ]
            is_right = (
                own == list(zip(report["serials"], range(1, lengths[index], 2)))
                and len(own) == lengths[index] // 2
            )
            self.check(
                "calls",
                is_right,
                f"the calls of {name}.{index} did not each run once and get their own reply",
            )

    def talk(self, reports):
        rounds = self.plan["rounds"] * len(self.plan["routes"][0])
        self.totals["messages"] += 2 * rounds
        words = [reports[self.name]["word"], reports[f"{self.name}.1"]["word"]]
        self.check(
            "messages",
            words == oracle.talk(rounds),
            f"the talk of {self.name} did not end as its source says",
        )

    def nest(self, reports):
        name, desk, stops = self.name, self.launch["place"], len(self.plan["routes"][1])
        outer, child = reports[name], reports[f"{name}.1"]
        counts = [count for count in child["counts"] if count is not None]
        final = self.tickets.journals.get(desk, {}).get(f"r{name}.1", len(counts))
        is_right = child["counts"][: len(counts)] == list(range(1, final + 1))
        is_right &= len(counts) == stops or self.timeline.may_be_gone(desk, self.span[1])
        self.check(
            "effects once",
            is_right,
            f"{name}.1 counted {child['counts']} at {desk}, which has {final}",
        )
        self.check(
            "state",
            child["parcel"] == list(range(stops)),
            f"{name}.1 has the parcel {child['parcel']}",
        )
        # The boundary shares its caller's heap until the first hop that is accepted.
        hops = [
            entry
            for (stop, _, _), entry in zip(
                oracle.entries_of(self.plan["routes"][1]), child["trail"]
            )
            if stop
        ]
        shared = next((index for index, entry in enumerate(hops) if entry[1] != "refused"), stops)
        is_right = [outer["stayed"], outer["kept"], outer["copied"]] == [
            desk,
            stops if shared == stops else None,
            shared,
        ]
        self.check(
            "binding",
            is_right,
            f"{name} stayed at {outer['stayed']} with {outer['kept']} and {outer['copied']}",
        )
