EVENTS = []


def rows():
    try:
        yield 1
    finally:
        EVENTS.append("closed")
