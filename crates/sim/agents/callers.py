"""Waits for a message from its owner before each stop, and calls outside resources there."""

from waypoint import InDoubt, Table, rebind, receive, resource, travel

plain, keyed = rebind("plain"), rebind("keyed")


def post(service: Table, label: str) -> str | None:
    try:
        return service.post(label).text
    except InDoubt:
        return None


def main(id: str, route: list[str]) -> list[object]:
    travel(route[0])
    first = resource("plain")
    stops: list[object] = []
    for number, place in enumerate(route):
        message = receive()
        travel(place)
        label = f"{id}/{number}"
        answers = [post(plain if number % 2 else first, f"{label}/plain")]
        answers.append(post(keyed, f"{label}/keyed"))
        answers.append(plain.get(f"{label}/get").text)
        stops.append([message, *answers])
    return stops
