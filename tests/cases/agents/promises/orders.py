from waypoint import rebind, sleep, spawn, travel


def child(place):
    travel(place)
    print("confirmed")


def main(here, there):
    travel(here)
    print("start")
    while not rebind("inventory").get("go", 0):
        sleep(0.1)
    print("ordered")
    spawn(child, there).join()
