from waypoint import agent, here, me, travel


def inner(log):
    log.append("inner")
    travel("depot-2")
    log.append("a copy by now")
    return here(), log


def outer(log):
    log.append("outer")
    handle = agent(inner, log)
    log.append("outer again")
    travel("depot-1")
    return here(), handle.join(), me()


def main():
    log = []
    handle = agent(outer, log)
    print(here(), log)
    place, answer, itself = handle.join()
    print(place, answer, itself == handle, handle != me(), {handle: 1}[itself])
    print(handle.join()[1] == answer, handle.join()[1][1] is answer[1])
