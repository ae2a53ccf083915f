"""Holds a history against the promises. It reads nothing else, and knows nothing of how the runtime works.

Times are those of one machine's clock. They only say that one thing had ended before another began.
"""

import bisect
import collections

import backups
import bidders
import judge_cluster
import judge_errands
import loads
import outages
import secrecy
from judge_launches import Launches
from judge_tickets import Tickets
from verdict import Verdict

NEVER = float("inf")
HARMLESS = ("place ", "node ", "table ")  # Faults whose kinds begin so are the operator's commands.


class Timeline:
    """When each place was added, closed, lost or full."""

    def __init__(self, events):
        self._stages = collections.defaultdict(dict)
        for index in range(events["run"][0]["places"]):
            self._stages[f"depot-{index}"] = {"adding": 0, "added": 0}
        for event in events["place"]:
            self._stages[event["place"]].setdefault(event["stage"], event["t"])
        self.lost = {place for place, stages in self._stages.items() if "losing" in stages}
        self.has_wrong_clocks = events["run"][0].get("wrong_clocks", False)
        self.is_short_of_memory = bool(events["run"][0].get("host_mb"))
        self.upgraded_at = max((event["t"] for event in events["upgraded"]), default=0)
        storms = sorted(event["t"] for event in events["episode"] + events["fault"]) + [NEVER]
        self._calms = [
            (event["t"], storms[bisect.bisect(storms, event["t"])]) for event in events["calm"]
        ]
        self._wholes = [0] + [
            event["t"] for event in events["progress"] if event["what"] == "whole"
        ]
        self._faults = [
            event for event in events["fault"] if not event["kind"].startswith(HARMLESS)
        ]
        self._squeezes, pending = collections.defaultdict(list), {}
        for done in events["capacity"]:
            if done["capacity"] < 1000:
                pending[done["place"]] = squeeze = {
                    "set": done,
                    "unset": {"began": NEVER, "ended": NEVER},
                }
                self._squeezes[done["place"]].append(squeeze)
            else:
                pending.pop(done["place"])["unset"] = done

    def when(self, place, stage):
        return self._stages.get(place, {}).get(stage, NEVER)

    def may_be_gone(self, place, time):
        return min(self.when(place, "closing"), self.when(place, "losing")) < time

    def homes(self, places):
        """A place that retires hands its launches to another, and clients are not told which."""
        return places | (
            self.lost if any(self.when(place, "closing") < NEVER for place in places) else set()
        )

    def losses_during(self, began, ended):
        return {
            place
            for place in self.lost
            if self.when(place, "losing") < ended and self.when(place, "lost") > began
        }

    def may_hide_launches(self, time):
        """Every launch is known at two places, so it takes two losses to hide one."""
        return len(self.losses_during(0, time)) > 1

    def was_lost_with_another(self, place):
        return len(self.losses_during(self.when(place, "losing"), self.when(place, "lost"))) > 1

    def was_any_leaving(self, began, ended):
        return any(
            self.may_be_gone(place, ended)
            and min(self.when(place, "closed"), self.when(place, "lost")) > began
            for place in self._stages
        )

    def calm_s(self, began, ended):
        """The longest stretch between these times in which no fault held."""
        return max([min(ended, last) - max(began, first) for first, last in self._calms], default=0)

    def doubt_s(self, began, ended):
        """For how long after a healing something went on that had begun before it."""
        healings = (it for it in self._calms if began < it[0] < ended)
        return max((min(ended, last) - first for first, last in healings), default=0)

    def _faults_near(self, began, ended):
        """Those between `ended` and the last time before `began` that the cluster was whole."""
        since = self._wholes[bisect.bisect(self._wholes, began) - 1]
        return (fault for fault in self._faults if since < fault["t"] < ended)

    def had_fault(self, began, ended, but=()):
        return any(not (but and it["about"] == but) for it in self._faults_near(began, ended))

    def newest_open(self, began, ended):
        """The highest number of a depot that was open throughout."""
        places = [
            place
            for place in self._stages
            if place.startswith("depot") and self.when(place, "added") < began
        ]
        return max(int(place[6:]) for place in places if not self.may_be_gone(place, ended))

    def may_be_full(self, place, began, ended):
        has_full_disk = any(it["kind"] == "fill disk" for it in self._faults_near(began, ended))
        if self.is_short_of_memory or has_full_disk:
            return True
        return any(
            each["set"]["began"] < ended and each["unset"]["ended"] > began
            for each in self._squeezes[place]
        )

    def has_no_room(self, place, began, ended):
        return any(
            each["set"]["capacity"] == 0
            and each["set"]["ended"] < began
            and ended < each["unset"]["began"]
            for each in self._squeezes[place]
        )


def judge_clients(events):
    verdict, timeline = Verdict(), Timeline(events)
    tickets = Tickets(events, verdict, timeline)
    launches = Launches(events, verdict, timeline, tickets)
    launches.judge()
    judge_errands.judge(launches)
    tickets.judge()
    bidders.judge(events, verdict.check, tickets.journals)
    return verdict


def judge(events):
    verdict = judge_clients(events)
    judge_cluster.judge(events, verdict, Timeline(events))
    for load in (loads.batches, outages, *loads.ALL):
        load.judge(events, verdict.check, Timeline(events))
    backups.judge(events, verdict.check, judge_clients)
    secrecy.judge(events, verdict.check)
    verdict.totals["runs"] = 1
    verdict.totals["faults and changes"] = len(events["fault"])
    verdict.totals["requests"] = sum(
        event["event"] == "request" for kind in events.values() for event in kind
    )
    verdict.totals["commands"] = sum(
        event["event"] == "command" for kind in events.values() for event in kind
    )
    verdict.totals["replacements logged"] = len(events["replaced"])
    return verdict
