from waypoint import randbytes, sleep, spawn, travel


def hold():
    cargo = randbytes(1_000_000)
    sleep(3600)
    return len(cargo)


def main(delay, destination):
    sleep(delay)
    if destination:
        return travel(destination)
    while True:
        spawn(hold)
        sleep(0.01)
