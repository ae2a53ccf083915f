import freight

names = [hasattr(freight, "RATE")]


def __getattr__(name):
    if name == "count":
        return len(names)
    raise AttributeError(name)
