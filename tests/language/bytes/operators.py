def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


data = b"abc\xff"
print(data[0], data[-1], data[1:], data[::-1], list(data), len(data))
print(data + b"!", data * 2, 0 * data, 97 in data, b"bc" in data, b"" in data)
print(b"a" < b"b", b"a" < b"ab", max(data), sum(data), {b"k": 1}[b"k"])
print(b"'", b'"', b"'\"", b"\t\n\r\\\x00\x7f", str(b"a"))
attempt(lambda: data + "a")
attempt(lambda: "a" in data)
attempt(lambda: 256 in data)
attempt(lambda: data[4])
attempt(lambda: data < "a")
