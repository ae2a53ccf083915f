from waypoint import rebind, sleep, spawn, travel


def player(who, place, key):
    travel(place)
    table = rebind("inventory")
    while (turn := table.get(key, 0)) < 6:
        if turn % 2 == who:
            print(turn)
            table.put(key, turn + 1)
        sleep(0.05)


def main(here, there):
    travel(here)
    while not rebind("inventory").get("go", 0):
        sleep(0.1)
    children = [spawn(player, who, there, here) for who in range(2)]
    for child in children:
        child.join()
