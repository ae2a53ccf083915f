import waypoint as w
from waypoint import go as hop


def main(go):
    hop("north")
    w.go("south")
    go("this one is a parameter")
    if not hop("east"):
        return "refused"
