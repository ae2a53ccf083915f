"""Books with a carrier within a deadline, and fails on any status but 200."""

from waypoint import InDoubt, rebind, sleep


def main(label: str, delay: float) -> str:
    sleep(delay)
    try:
        response = rebind("keyed carrier").post(label, deadline=60)
    except InDoubt:
        return "in doubt"
    except TimeoutError:
        return "timeout"
    assert response.status == 200
    return response.text
