from waypoint import rebind, sleep, spawn, travel


def player(who, place, key):
    travel(place)
    table = rebind("inventory")
    while (turn := table.get(key, 0)) < 6:
        if turn % 2 == who:
            print(turn)
            table.put(key, turn + 1)
        sleep(0.05)


def main(here, there, pause_s=0):
    travel(here)
    while not rebind("inventory").get("go", 0):
        sleep(0.1)
    children = [spawn(player, 0, there, here)]
    if pause_s:
        sleep(pause_s)
    children.append(spawn(player, 1, there, here))
    for child in children:
        child.join()
