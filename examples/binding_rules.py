"""The four binding rules: what becomes of a value that both a traveller and its caller can see.

    waypoint run examples/binding_rules.py
"""

from waypoint import Moved, agent, here, move, rebind, ref, travel


class Logbook:
    def __init__(self):
        self.lines = []

    def write(self, line):
        self.lines.append(f"{line} (written at {here()})")

    def read(self):
        return self.lines


def courier(notes, parcel, logbook, stock):
    travel("depot-1")
    notes.append("added on the road")
    logbook.write(f"delivered {parcel[0]} to {here()}")
    stock.put("van", "parked")
    return notes, stock.get("van")


def main():
    notes = ["from the office"]  # copy, the default: each side has its own
    parcel = move(["a clock"])  # move: there is only one, and it leaves
    logbook = ref(Logbook())  # ref: it stays, and calls to it come back here
    stock = rebind("inventory")  # rebind: each side has the table of its own place

    # `agent` is a boundary. Only what is inside it travels, and this function stays behind.
    their_notes, their_van = agent(courier, notes, parcel, logbook, stock).join()

    print("copy:  ", notes, "here, and", their_notes, "there")
    try:
        print(parcel[0])
    except Moved:
        print("move:   the parcel has left")
    print("ref:   ", logbook.read())
    print("rebind: the van is", stock.get("van", "absent"), "here, and", their_van, "there")
