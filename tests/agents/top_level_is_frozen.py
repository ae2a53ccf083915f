import waypoint

TABLE = {"rates": [1, 2]}
ERROR = ValueError("made once")
REFUSED = []
for name in ["here", "places", "now", "random", "me", "receive"]:
    try:
        getattr(waypoint, name)()
    except RuntimeError:
        REFUSED.append(name)


class Shared:
    count = 0


def remember(item, seen=[]):
    seen.append(item)


def bump():
    Shared.count += 1


def ignoring_errors(change):
    try:
        change()
    except BaseException:
        print("the change was skipped silently")


def main():
    print(__name__, REFUSED)
    for change in (lambda: TABLE["rates"].append(3), TABLE.clear, lambda: remember(1), bump):
        try:
            waypoint.agent(ignoring_errors, change).join()
        except waypoint.AgentFailed:
            print("frozen")
    rates = TABLE["rates"]
    waypoint.travel("depot-1")
    try:
        raise ERROR
    except ValueError as error:
        print(rates is TABLE["rates"], error)
