def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Gauge:
    def __init__(self):
        self.level = 1

    @property
    def level(self):
        return self._level

    @level.setter
    def level(self, value):
        if value < 0:
            raise ValueError
        self._level = value

    @level.deleter
    def level(self):
        del self._level

    double = property(lambda self: self.level * 2)


g = Gauge()
g.level += 4
attempt(lambda: g.double)
attempt(lambda: setattr(g, "level", -1))
attempt(lambda: setattr(g, "double", 1))
attempt(lambda: delattr(g, "double"))
attempt(lambda: delattr(g, "level"))
attempt(lambda: hasattr(g, "level"))
attempt(lambda: type(Gauge.level).__name__)
