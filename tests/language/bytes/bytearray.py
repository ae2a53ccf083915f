def attempt(function, *arguments):
    try:
        print(repr(function(*arguments)))
    except Exception as error:
        print(type(error).__name__)


for source in (3, b"ab", [1, 2], range(3), (n for n in (7, 8)), memoryview(b"abcd")[::2], "text", -1, [256], 1.5):
    attempt(bytearray, source)
print(bytearray("é", "utf-8"), bytearray(b"it's"), bytearray.fromhex("0a ff"), str(bytearray(b"a")), f"{bytearray()}")

data = same = bytearray(b"hello")
data += b" world"
data.append(33)
data.extend([10, 11])
data.insert(-100, 62)
data[1] = 72
data[2:4] = b"EEE"
del data[-2:]
data[::5] = b"..."
print(same, data.pop(), data.pop(0), len(data), data is same)
data.remove(69)
data.reverse()
data *= 2
del data[::3]
print(same, list(reversed(data))[:2], 101 in data, b"zz" in data, data.hex(":"))

line = bytearray(b" a,b ")
print(line.split(b","), line.strip(), line.partition(b","), line.upper(), line.find(b"b"), line[:] is line, line.replace(b"x", b"y") is line)
print(line + b"!", b"!" + line, 2 * line, line.join([b"1", memoryview(b"2")]), bytearray(b"%d%s") % (1, line), b"".join([line]))
print(line == b" a,b ", b" a" < line, line == " a,b ", line.decode(), int(bytearray(b"12")), int.from_bytes(bytearray(b"\1\0"), "big"), bytes(line))
for call in (hash, set().add, lambda it: it + "a", lambda it: it[9], lambda it: it.append(256), lambda it: it.remove(0)):
    attempt(call, line)


class Packet(bytearray):
    def __init__(self, kind, body):
        super().__init__(body)
        self.kind = kind


packet = Packet("ping", b"abc")
packet += b"d"
print(packet, packet.kind, packet[1:], isinstance(packet, bytes), type(iter(packet)).__name__)

growing = bytearray(b"ab")
for item in growing:
    if len(growing) < 5:
        growing.append(item + 1)
print(growing)
