import io
import struct
from array import array


def attempt(change, *args):
    try:
        change(*args)
        print("done")
    except BufferError as error:
        print(error)


def every_way(data):
    for change in (
        lambda: data.append(1), lambda: data.extend(b"xy"), lambda: data.extend(b""), lambda: data.insert(0, 1), data.pop,
        lambda: data.remove(data[0]), lambda: data.__iadd__(b"z"), lambda: data.__imul__(2), lambda: data.__imul__(1), data.reverse,
        lambda: data.__delitem__(0), lambda: data.__delitem__(slice(0, 4, 2)), lambda: data.__setitem__(slice(1), b"q"),
        lambda: data.__setitem__(slice(1), b"qq"), data.clear,
    ):
        attempt(change)
    print(data)


def holders():
    data = bytearray(b"SKU-1234")
    view = memoryview(data)
    every_way(data)
    part = [view[1:].cast("c").toreadonly()]
    view.release()
    attempt(data.append, 1)
    part.clear()
    attempt(data.append, 1)
    with memoryview(data):
        attempt(data.append, 1)
    attempt(data.append, 1)
    items = iter(memoryview(data))
    attempt(data.append, 1)
    list(items)
    every_way(data)


def temporaries():
    data = bytearray(b"abcdefgh")
    del data[:len(memoryview(data)[:2])]
    data += bytes(memoryview(data)[:1])
    data.extend(item for item in memoryview(data)[:2])
    data.extend(reversed(memoryview(data)[:2]))
    data.extend(map(abs, memoryview(data)[:2]))
    data.extend([part[0] for part in (memoryview(data),)])
    for item in memoryview(data):
        break
    struct.pack_into("B", data, 0, *struct.unpack_from("B", memoryview(data)[1:]))
    data.append(item)
    attempt(data.extend, memoryview(data)[:1])
    print(data)


def others():
    numbers = array("i", [1, 2])
    view = memoryview(numbers)
    attempt(numbers.append, 3)
    attempt(numbers.pop)
    view = None
    numbers.append(numbers.tolist()[0])
    print(numbers)
    stream = io.BytesIO(b"ab")
    view = stream.getbuffer()
    attempt(stream.write, b"cde")
    del view
    attempt(stream.write, b"cde")


def records():
    data = bytearray(b"abcde")
    rows = struct.iter_unpack("2s", memoryview(data)[:4])
    attempt(data.append, 1)
    print(list(rows), list(rows))
    del data[:4]
    rows = struct.iter_unpack("B", data)
    attempt(data.append, 1)
    print(list(rows))
    attempt(data.append, 1)


holders()
temporaries()
records()
others()
