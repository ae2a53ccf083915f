import gc
import io

from waypoint import spawn, travel


def rows(name):
    try:
        yield
    finally:
        print("closed", name)


def drop_in_a_cycle(make, argument):
    ring = []
    ring += ring, make(argument)


def started(name):
    next(generator := rows(name))
    return generator


def work():
    return len([[number] for number in range(1000)])


def main():
    gc.collect()
    drop_in_a_cycle(started, "by work")
    drop_in_a_cycle(io.TextIOWrapper, wrapped := io.BytesIO())
    travel("depot-1")
    print("before", wrapped.closed)
    print(work(), wrapped.closed)
    gc.disable()
    drop_in_a_cycle(started, "when asked")
    print(work(), spawn(work).join(), gc.isenabled())
    gc.collect()
    print("end")
