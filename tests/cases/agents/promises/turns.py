"""Two agents at one place print 0 to 19 in turn, once a row says so."""

from waypoint import rebind, sleep, spawn, travel


def take_turns(who):
    table = rebind("inventory")
    while (turn := table.get("turn", -1)) < 20:
        if turn >= 0 and turn % 2 == who:
            print(turn)
            table.put("turn", turn + 1)
        sleep(0.05)


def main():
    travel("depot-0")
    spawn(take_turns, 1)
    take_turns(0)
