import struct
from array import array


def attempt(function, *arguments):
    try:
        return function(*arguments)
    except Exception as error:
        return type(error).__name__


record = struct.pack(">hIq4s?dx3pe", -2, 7, 2**40, b"ab", [0], 0.5, b"xyz", 1.1)
print(record, struct.unpack(">hIq4s?dx3pe", record), struct.calcsize("@bq0i"), struct.calcsize("<bq"), struct.pack("<2Hf", 1, 65535, 0.1))
for arguments in (("B", 256), ("b", "a"), ("<f", 1e300), ("2i", 1), ("z",), ("3",), ("c", b"ab"), ("Q", -1), ("Q", 2**64 - 1)):
    print(attempt(struct.pack, *arguments))
header, buffer = struct.Struct("<HB"), bytearray(8)
header.pack_into(buffer, -4, 513, 9)
print(buffer, header.unpack_from(buffer, 4), header.size, list(struct.iter_unpack("<I", buffer)), attempt(header.unpack, buffer))

numbers = array("h", [1, -2, 3])
numbers.append(400)
numbers += array("h", b"\5\0")
numbers.insert(1, 7)
numbers[::2] = array("h", [9, 8, 7])
del numbers[-1]
print(numbers, numbers[1:3], numbers.pop(), list(numbers), numbers.tobytes(), bytes(numbers), numbers * 2 > numbers, 8 in numbers)
view = memoryview(numbers)
view[0] = -1
print(view.format, view.tolist(), struct.unpack("4h", numbers), attempt(numbers.__setitem__, 0, 2**15), array("f", [0.1]), array("d"))
