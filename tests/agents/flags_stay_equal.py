from enum import Flag, IntFlag

from waypoint import spawn


class Access(Flag):
    READ = 1
    WRITE = 2


class Mode(IntFlag):
    FAST = 1
    SAFE = 2


def choose():
    return Access.READ, Access.READ | Access.WRITE, Access(0), Mode.FAST | Mode.SAFE


def main():
    one, both, neither, mode = spawn(choose).join()
    print(one is Access.READ, both == Access.READ | Access.WRITE, neither == Access(0), mode == 3)
    print(both != Access(3), both == one, one == 1, one == Mode.FAST, {Access(3): "found"}.get(both))
