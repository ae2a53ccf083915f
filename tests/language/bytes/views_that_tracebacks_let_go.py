import io
import pickle
import traceback


def grows(data):
    try:
        data.append(0)
    except BufferError:
        return False
    return True


def in_modules_without_frames():
    whole, data = pickle.dumps(list(range(50))), bytearray()
    try:
        pickle.loads(memoryview(data))
    except EOFError:
        print("pickle", grows(data))
    data[:] = whole[:40]
    try:
        pickle.loads(memoryview(data))
    except (EOFError, pickle.UnpicklingError):
        print("pickle", grows(data))
    closed = io.BytesIO()
    closed.close()
    for name in ("readinto", "write"):
        try:
            getattr(closed, name)(data)
        except ValueError:
            print(name, grows(data))


def direct(data):
    view = memoryview(data)
    raise ValueError


def nested(data):
    view = memoryview(data)
    direct(data)


def again(data):
    view = memoryview(data)
    try:
        direct(data)
    except ValueError as error:
        raise error


def while_handling(data):
    view = memoryview(data)
    try:
        raise KeyError
    except KeyError:
        raise ValueError


def catch(data):
    view = memoryview(data)
    try:
        raise ValueError
    except ValueError as error:
        return error


def catch_and_clear(data):
    view = memoryview(data)
    try:
        direct(data)
    except ValueError as error:
        traceback.clear_frames(error.__traceback__)
        return error


def cleared():
    for fail in (direct, nested, again, while_handling, catch, catch_and_clear):
        data = bytearray(b"ab")
        try:
            kept = fail(data)
        except ValueError as error:
            kept = error
        before = grows(data)
        traceback.clear_frames(kept.__traceback__)
        print(fail.__name__, before, grows(data))


def rows():
    try:
        yield
    finally:
        print("closed")


def beside_a_generator(data):
    view, each = memoryview(data), rows()
    next(each)
    raise ValueError


def without_the_first_frame():
    data = bytearray(b"ab")
    try:
        beside_a_generator(data)
    except ValueError as error:
        error.__traceback__ = error.__traceback__.tb_next
        print("handler", grows(data))
    print("after", grows(data))


in_modules_without_frames()
cleared()
without_the_first_frame()
