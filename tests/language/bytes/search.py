def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


data = b"one,two,,one"
print(data.find(b"one", 1), data.rfind(b","), data.find(44), data.count(b"o"), data.count(111))
print(data.startswith((b"x", b"on")), data.endswith(b"two", 0, 7))
print(data.split(b","), data.rsplit(b",", 1), b" a\tb ".split(), b"a\r\nb\x0bc".splitlines())
print(data.partition(b","), data.rpartition(b"!"))
attempt(lambda: data.index(b"z"))
attempt(lambda: data.split(","))
attempt(lambda: data.split(b""))
