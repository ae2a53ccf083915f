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


def cleared():
    data = bytearray(b"ab")
    try:
        direct(data)
    except ValueError as error:
        traceback.clear_frames(error.__traceback__)
        print("cleared", grows(data))


def with_the_outer_frame():
    data = bytearray(b"ab")
    try:
        direct(data)
    except ValueError as error:
        frame = error.__traceback__.tb_frame
    print(frame.f_code.co_name, grows(data))


in_modules_without_frames()
cleared()
with_the_outer_frame()
