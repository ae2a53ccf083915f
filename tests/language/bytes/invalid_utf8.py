def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for data in (
    b"\xc0\x80",
    b"\xed\xa0\x80",
    b"\xf4\x90\x80\x80",
    b"\xe2\x82",
    b"\x80",
    b"\xef\xbb\xbfa",
    b"\xf0\x9f\x98\x80",
):
    attempt(lambda: ascii(data.decode()))
    print(ascii(data.decode(errors="replace")), ascii(data.decode(errors="ignore")))
