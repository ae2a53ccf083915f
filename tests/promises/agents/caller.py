"""Calls an outside service at each stop. Returns what each answered, or None if that is in doubt."""

from waypoint import InDoubt, rebind, travel


def main(name, stops):
    answers = []
    for index, (place, service, method) in enumerate(stops):
        travel(place)
        call = getattr(rebind(service), method)
        try:
            answers.append(call(f"{name}/{index}", headers={"Pass": "the agent's"}).json())
        except InDoubt:
            answers.append(None)
    return answers
