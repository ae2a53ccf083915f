"""Steps too long for the place's own thread, some of which contend for a row."""

from waypoint import sleep, travel

from trail import Trail, burn


def main(launch, stops, work):
    trail = Trail(launch, "main")
    for place, contends in stops:
        travel(place)
        if contends:
            trail.mark("visit", work)
        else:
            burn(work)
            sleep(0)
            trail.mark("visit")
    return len(stops)
