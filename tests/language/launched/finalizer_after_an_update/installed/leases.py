import weakref

EVENTS = []


class Lease:
    def __init__(self):
        weakref.finalize(self, EVENTS.append, "released")
