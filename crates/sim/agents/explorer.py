"""Goes to a place whose nodes may not have heard of `annex`, and asks about `annex` there."""

from waypoint import go, places, sleep, travel


def main(stop, seconds, question):
    before = places()
    travel(stop)
    if seconds:
        sleep(seconds)
    if question == "go":
        return bool(go("annex"))
    after = places()
    assert set(before) <= set(after), "a place has vanished"
    return "annex" in after
