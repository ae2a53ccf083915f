from waypoint import here, me, receive, send, spawn, travel


class Stop:
    """Hashing it goes to its first place, and comparing it goes to its second."""

    def __init__(self, hashed_at, compared_at):
        self.hashed_at, self.compared_at = hashed_at, compared_at

    def __hash__(self):
        travel(self.hashed_at)
        print("hashed at", here())
        return hash(self.hashed_at)

    def __eq__(self, other):
        travel(self.compared_at)
        return self.hashed_at == other.hashed_at


class Sku:
    def __init__(self, code):
        self.code = code

    def __hash__(self):
        return hash(("sku", self.code))

    def __eq__(self, other):
        return self.code == other.code


PRICES = {Sku(code): code * 10 for code in range(20)}


def echo(parent, table):
    send(parent, table)


def main():
    table = {Stop("depot-1", "depot-2"): "found"}
    travel("depot-3")
    spawn(echo, me(), table)
    table = receive()
    print("no capture called __hash__")
    print(table[Stop("depot-1", "depot-3")], here())
    print(PRICES[Sku(7)], Sku(20) in PRICES, hash("depot"))
