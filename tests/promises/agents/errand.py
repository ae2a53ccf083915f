"""Small agents that each show one rule of the language. Their rows begin with `errand/NAME/`."""

from waypoint import agent, go, me, rebind, receive, send, sleep, spawn, travel

board = rebind("manifests")


def borrow(name, route):
    """Borrows at each stop and sleeps. Only unwinding takes it back to repay."""
    if not route:
        return sleep(3600)
    travel(route[0])
    board.add(f"errand/{name}/{len(route)}/lent", 1)
    try:
        borrow(name, route[1:])
    finally:
        travel(route[0])
        board.add(f"errand/{name}/{len(route)}/repaid", 1)


def borrowers(name, route):
    child = spawn(borrow, f"{name}/child", route[::-1])
    borrow(f"{name}/main", route)
    child.join()


def tidier(name, route):
    """Spends half of its time in a cleanup, so that is where many cancellations find it."""
    route *= 20
    for index, place in enumerate(route):
        travel(place)
        board.add(f"errand/{name}/{index}/lent", 1)
        try:
            travel(route[index - 1])
        finally:
            travel(route[index - 2])
            travel(place)
            board.add(f"errand/{name}/{index}/repaid", 1)
    sleep(3600)


def repay(name: str, index: int, route: list) -> None:
    travel(route[index - 2])
    sleep(0.02)
    travel(route[index])
    board.add(f"errand/{name}/{index}/repaid", 1)


def repay_by_child(name: str, index: int, route: list) -> None:
    travel(route[index - 3])
    spawn(repay, name, index, route).join()


def delegator(name: str, route: list) -> None:
    """Like `tidier`, but its cleanups leave the work to the agents that they start."""
    route *= 20
    for index, place in enumerate(route):
        travel(place)
        board.add(f"errand/{name}/{index}/lent", 1)
        try:
            travel(route[index - 1])
        finally:
            [agent, spawn][index % 2]([repay, repay_by_child][index // 2 % 2], name, index, route).join()
    sleep(3600)


def toiler(name: str, route: list) -> None:
    """Each step writes a row and prints its number, so a step that commits after the launch's end leaves a row too many."""
    for index, place in enumerate(route * 40):
        travel(place)
        board.add(f"errand/{name}/{index}", 1)
        print(index)
    sleep(3600)


def stumbler(name, route):
    for place in route:
        travel(place)
    board.add(f"errand/{name}/kept", 1)
    sleep(0.01)
    board.add(f"errand/{name}/dropped", 1)
    print("dropped")
    return name.__sizeof__


def pour(reader, index, route):
    for number, place in enumerate(route):
        travel(place)
        for drop in range(10):
            send(reader, (index, 10 * number + drop))


def crowd(name, route):
    """Its children send far more than its mailbox holds, while it is busy elsewhere."""
    heard = [[], []]
    for index in range(2):
        spawn(pour, me(), index, route)
    sleep(1)
    for place in route:
        travel(place)
        for _ in range(20):
            index, number = receive()
            heard[index].append(number)
    return heard


def call_out(other, route):
    for place in route:
        if not go(place):
            sleep(0.01)
        number = receive()
        print(number)
        send(other, number + 1)


def relay(name, route):
    """Two agents count aloud in turn, so each line causes the next."""
    other = spawn(call_out, me(), route[::-1])
    send(other, 0)
    call_out(other, route)


def main(name, kind, route):
    errands = {"unwound": borrowers, "killed": borrowers, "stumbler": stumbler, "crowd": crowd, "relay": relay}
    errands |= {"tidier": tidier, "delegator": delegator, "toiler": toiler}
    return errands[kind](name, route)
