"""The agent that the harness's scripts launch. It goes to places that come and go."""

from waypoint import go, here, places, rebind, sleep, travel


def main(launch, table, trip):
    # This row outlives the batch, so it shows a second agent even if no outcome does.
    travel(trip["witness"])
    rebind(table).add(f"{launch}/{trip['variant']}", 1)
    listed = set()
    steps = []
    for stop in trip["stops"]:
        listed.update(places())
        # The names of added places sort after the others, in the order in which they were added.
        to = stop if isinstance(stop, str) else sorted(listed, reverse=True)[stop % len(listed)]
        verdict = go(to)
        steps.append({"to": to, "place": here(), "refusal": None if verdict else verdict.reason})
    while trip["lingers"]:
        sleep(0.2)
    return {"variant": trip["variant"], "steps": steps}
