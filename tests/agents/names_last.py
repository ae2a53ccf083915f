from datetime import datetime, timezone
from zoneinfo import ZoneInfo

from waypoint import ref, spawn, travel


class Report:
    def __init__(self):
        self.findings = []


class Pallet:
    def __hash__(self):
        return id(self)


class Maker:
    def __init__(self):
        class Made:
            count = 0

        self.made = Made

    def make(self):
        self.made.count += 1
        return self.made()

    def echo(self, value):
        return value


REPORT, PENDING, DONE = Report(), object(), object()
REPORT.state = PENDING


def noon(day):
    return datetime(2026, 3, day, 12, tzinfo=ZoneInfo("Europe/Berlin"))


def finish():
    REPORT.state = DONE
    return REPORT


def main():
    class Short(Exception):
        pass

    server = ref(Maker())
    travel("depot-1")
    print(type(server.echo(Short())) is Short, server.echo(timezone.utc) is timezone.utc)
    print(spawn(noon, 29).join() - noon(28))

    # A change that the receiver has made too leaves the object its own. Any other makes it a copy.
    REPORT.findings.append("short")
    print(spawn(lambda: REPORT).join() is REPORT, server.echo(REPORT) is REPORT)
    finished = spawn(finish).join()
    print(finished.state is DONE, REPORT.state is PENDING, finished.findings)

    # A class that was dropped is gone, whether or not it has been collected.
    first, second = server.make(), server.make()
    print(type(first) is type(second), second.count)
    del first, second
    print(server.make().count)

    weights = server.echo({frozenset([Pallet()]): 10, Pallet(): 20})
    print([weights.get(frozenset(list(key)) if type(key) is frozenset else key) for key in weights])
