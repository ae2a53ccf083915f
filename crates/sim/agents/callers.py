"""Waits for a message from its owner before each stop, and calls outside resources there."""

from waypoint import InDoubt, Table, now, random, rebind, receive, resource, travel

plain, keyed, db = rebind("plain"), rebind("keyed"), rebind("db")


def post(service: Table, label: str) -> str | None:
    try:
        return service.post(label).text
    except InDoubt:
        return None


def transact(label: str) -> list[int]:
    try:
        with db.transaction():
            db.execute(f"{label}/undone")
            raise KeyError
    except KeyError:
        with db.transaction():
            print(label)
            return [db.execute(f"{label}/{each}", now(), random()) for each in ("first", "second")]


def main(id: str, route: list[str]) -> list[object]:
    travel(route[0])
    first, first_db = resource("plain"), resource("db")
    stops: list[object] = []
    for number, place in enumerate(route):
        message = receive()
        travel(place)
        label = f"{id}/{number}"
        answers = [post(plain if number % 2 else first, f"{label}/plain")]
        answers.append(post(keyed, f"{label}/keyed"))
        answers.append(plain.get(f"{label}/get").text)
        stops.append([message, *answers, *transact(label), first_db.execute(f"{label}/alone")])
    return stops
