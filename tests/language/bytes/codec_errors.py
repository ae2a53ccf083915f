for data in [b"a\xff", b"\xe2\x82", b"\xe2(a", b"\xed\xa0\x80", b"\xf0\x90\x80x"]:
    print([data.decode("utf-8", handler) for handler in ["ignore", "replace", "backslashreplace"]])
    try:
        data.decode()
    except UnicodeDecodeError as error:
        print(error, error.encoding, error.object, error.start, error.end, error.reason)

for encoding in ["ascii", "latin-1"]:
    print(["aé€😀".encode(encoding, handler) for handler in ["replace", "backslashreplace", "xmlcharrefreplace"]])
    try:
        "aé€€".encode(encoding)
    except UnicodeEncodeError as error:
        print(error)
