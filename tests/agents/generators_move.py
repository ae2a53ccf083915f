from waypoint import Moved, agent, here, spawn, travel


def numbers():
    yield from range(3)


def finish(generator):
    travel("depot-1")
    return list(generator)


def escape(box):
    try:
        travel("depot-1")
    except TypeError:
        return "still at " + here()


def capturing_itself(box):
    try:
        spawn(len, box)
    except TypeError:
        yield "not spawned"
    yield agent(escape, box).join()


def main():
    fresh, started = numbers(), numbers()
    next(started)
    print(agent(finish, fresh).join(), list(fresh), agent(finish, started).join())
    try:
        next(started)
    except Moved:
        print("moved")
    box = []
    box.append(capturing_itself(box))
    print(list(box[0]))
