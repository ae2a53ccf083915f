import contextlib


def grows(data):
    try:
        data.append(0)
    except BufferError:
        return False
    return True


class Reader:
    def __init__(self, data):
        self.view = memoryview(data)

    def read(self):
        raise ValueError


def direct(data):
    view = memoryview(data)
    raise ValueError(len(view))


def nested(data):
    direct(data)


def in_an_object(data):
    Reader(data).read()


def in_a_long_list(data):
    parts = [memoryview(data)[:1] for _ in range(300)]
    raise ValueError(len(parts))


def in_a_closure(data):
    view = memoryview(data)
    raise ValueError((lambda: len(view))())


def in_a_generator(data):
    def items():
        view = memoryview(data)
        yield view[0]
        raise ValueError

    list(items())


def released(data):
    with memoryview(data) as view:
        raise ValueError(len(view))


def deleted(data):
    view = memoryview(data)
    del view
    raise ValueError


def temporary(data):
    return memoryview(data)[1:] + int("x")


def in_a_loop(data):
    for _ in memoryview(data):
        raise ValueError


def in_a_generator_expression(data):
    return list(int("x") for _ in memoryview(data))


@contextlib.contextmanager
def viewing(data):
    view = memoryview(data)
    yield len(view)


def in_a_manager(data):
    with viewing(data):
        raise ValueError


def in_a_failing_function():
    for fail in (direct, nested, in_an_object, in_a_long_list, in_a_closure, in_a_generator,
                 released, deleted, temporary, in_a_loop, in_a_generator_expression, in_a_manager):
        data = bytearray(b"ab")
        try:
            fail(data)
        except ValueError:
            during = grows(data)
        print(fail.__name__, during, grows(data))


def kept():
    data = bytearray(b"ab")
    try:
        direct(data)
    except ValueError as error:
        saved = error
    print(grows(data))
    traceback = saved.__traceback__
    saved.__traceback__ = None
    print(grows(data))
    del traceback
    print(grows(data))


def fail_with(views):
    raise ValueError


def shared():
    data = bytearray(b"ab")
    views = [memoryview(data)]
    try:
        fail_with(views)
    except ValueError:
        views.clear()
        print(grows(data))


def catch(data):
    view = memoryview(data)
    try:
        return view[9]
    except IndexError as error:
        return error


def caught():
    data = bytearray(b"ab")
    errors = [catch(data)]
    print(grows(data))
    errors.clear()
    print(grows(data))


in_a_failing_function()
kept()
shared()
caught()
