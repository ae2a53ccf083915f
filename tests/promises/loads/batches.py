"""What the loads that launch agents share. Their agents keep to the lasting places."""

import itertools

import crew
import refusals
from harness import to_lines
from waves import AGENTS


class Batch:
    def __init__(self, nodes, name, agent, launches, *flags, token=None):
        """Launches it. `ids` are those that were acknowledged: a lost registrar refuses its share."""
        self.nodes, self.name, self._token = nodes, name, token
        self._command = ["launch", AGENTS / agent, "--batch", name, *flags]
        self._lines = to_lines(launches)
        nodes.history.write("side batch", batch=f"@ann/{name}" if token else name)
        self.ids = [line["id"] for line in self._send()["out"]]

    def _run(self, role, *args, **options):
        return self.nodes.run(role, *args, token=self._token, **options)

    def _send(self):
        while True:
            done = self._run("side launch", *self._command, stdin=self._lines)
            if not refusals.has_given_up(done) or crew.aborted.wait(1):
                return done

    def read(self, role, **about):
        while True:
            done = self._run(role, "results", self.name, "--wait", ids=self.ids, **about)
            if not refusals.has_given_up(done) or crew.aborted.wait(1):
                return done
            self._send()


def rounds(prefix, stop, gap_s):
    """Yields a name for each round of a load. There is always a first."""
    for number in itertools.count():
        yield f"{prefix}{number}"
        if stop.wait(gap_s):
            return


def answer(outcome):
    """Its result, or the type of its error."""
    return outcome["result"] if outcome["status"] == "done" else outcome["error"]["type"]


def outcomes(reading, check):
    """Yields the id and the outcome of each acknowledged launch, all of which must be in the reading."""
    found = {line["id"]: line for line in reading["out"]}
    for name in reading["ids"]:
        if check("never lost", name in found, f"{name} has no outcome: {reading['err'][-200:]}"):
            yield name, found[name]


def judge(events, check, timeline):
    for done in events["side launch"]:
        is_excused = timeline.may_hide_launches(done["ended"])
        check("commands", done["status"] == 0 or is_excused, f"{done['args']}: {done['err']}")
