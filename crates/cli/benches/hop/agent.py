from waypoint import go

from state import VISITS, make


def main(count, visit):
    records, visit = make(count), VISITS[visit]
    hop = 0
    while go("next"):
        visit(records, hop)
        hop += 1
