import traceback


def records(data):
    try:
        for index in range(len(data)):
            yield data[index]
    finally:
        print("closed")


class Reader:
    def __init__(self):
        self.view, self.rows = memoryview(bytearray(4)), records(b"ab")
        next(self.rows)


def in_an_object():
    reader = Reader()
    try:
        raise ValueError
    finally:
        pass


def reading_a_view():
    each = records(memoryview(bytearray(4)))
    try:
        return 1 / next(each)
    except KeyError:
        pass


def past_a_handler():
    for load in (in_an_object, reading_a_view):
        try:
            load()
        except (ValueError, ZeroDivisionError):
            print("handler")
        print("after", load.__name__)


def fail():
    each = records(b"ab")
    next(each)
    raise ValueError


def without_the_first_frame():
    try:
        fail()
    except ValueError as error:
        error.__traceback__ = error.__traceback__.tb_next
        print("handler")
    print("after tb_next")


def with_the_outer_frame():
    try:
        fail()
    except ValueError as error:
        frame = error.__traceback__.tb_frame
    print("after", frame.f_code.co_name)


def with_a_cleared_traceback():
    try:
        fail()
    except ValueError as error:
        kept = error.__traceback__
        traceback.clear_frames(kept)
    print("after clear_frames")


past_a_handler()
without_the_first_frame()
with_the_outer_frame()
with_a_cleared_traceback()
