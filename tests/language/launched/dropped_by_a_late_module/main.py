"""A generator that the top level of a late module made is closed when it is dropped."""


def main():
    import feeds
    feeds.OPEN.clear()
    return feeds.CLOSED


# CPython 3.11 gives: [true]
