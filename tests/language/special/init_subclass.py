class Plugin:
    known = []

    def __init_subclass__(cls):
        super().__init_subclass__()
        Plugin.known.append(cls.__name__)


class Reader(Plugin):
    pass


class FastReader(Reader):
    pass


print(Plugin.known)
