def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


data = b"  hello World\xe9 "
print(data.upper(), data.lower(), data.title(), data.swapcase())
print(data.strip(), data.lstrip(b" h"), data.rstrip(), data.replace(b"l", b"L", 2))
print(b"-".join([b"a", b"b"]), b"ab".center(5, b"*"), b"-7".zfill(4), b"ab".removeprefix(b"a"))
print(b"12".isdigit(), b"\xe9".isalpha(), b" ".isspace(), b"A".isupper())
attempt(lambda: b"".join(["a"]))
attempt(lambda: data.replace("l", "L"))
