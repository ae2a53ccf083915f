count = 0


def bump():
    count = 0
    open(count)
    return "\ud800"


async def fetch():
    pass


class Both(int, str, metaclass=type):
    __hash__ = None

    def __del__(self):
        pass


def shadowed(id, hash=None):
    return id, hash
