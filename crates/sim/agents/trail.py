"""What every simulated agent leaves behind: numbered marks that show a lost or doubled step.

A mark takes the place's next ticket, writes a row and prints a line, all in one step. The row and
the line hold the same random bytes, so a step that was seen outside and then run again shows too.
"""

from waypoint import here, randbytes, rebind

from release import VERSION

marks = rebind("marks")
counters = rebind("counters")


class Trail:
    def __init__(self, launch, actor):
        self.launch = launch
        self.actor = actor
        self.count = 0

    def mark(self, label, work=0):
        """With `work`, the step is a long one that holds on to a row that everybody wants."""
        ticket = counters.get("ticket", 0) + 1
        burn(work)
        counters.put("ticket", ticket)
        assert counters.add("twin", 1) == ticket, "saw a part of another step"
        line = f"{self.actor} {self.count} {label} {here()} {ticket} {VERSION} {randbytes(6).hex()}"
        marks.add(f"{self.launch} {line}", 1)
        print(line)
        self.count += 1


def burn(work):
    for _ in range(work):
        pass
