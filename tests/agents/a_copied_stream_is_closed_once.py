import io

from waypoint import agent, me, move, receive, ref, send, spawn, travel


class Sink(io.RawIOBase):
    def writable(self):
        return True

    def write(self, data):
        print("booked", bytes(data))
        return len(data)


def begin(name):
    log = io.BufferedWriter(Sink())
    log.write(name)
    return log


def look(log):
    travel("depot-1")
    return log.raw.closed


def finish(log):
    travel("depot-1")
    log.write(b" and more")


def main():
    for start in agent, spawn:
        kept = begin(b"kept")
        print(start(look, kept).join(), start(lambda it: it, kept).join().closed)
        del kept
        start(finish, begin(b"handed over")).join()
        result = start(begin, b"result").join()
        print("joined")
        del result
        moved = move([begin(b"moved")])
        start(lambda it: finish(it[0]), moved).join()
        del moved
    send(me(), begin(b"message"))
    finish(receive())
    served = begin(b"served")
    ref(served).close()
