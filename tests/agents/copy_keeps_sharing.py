from waypoint import agent, travel


def counter():
    count = 0

    def bump():
        nonlocal count
        count += 1
        return count

    return bump


def away(pair, loop, bump):
    travel("depot-1")
    pair[0].append(1)
    return pair[0] is pair[1], loop[0] is loop, bump(), bump()


def main():
    shared, loop, bump = [], [], counter()
    loop.append(loop)
    bump()
    print(agent(away, (shared, shared), loop, bump).join(), shared, bump())
