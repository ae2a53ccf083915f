def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for encoding in ("utf-8", "UTF8", "ascii", "latin-1"):
    attempt(lambda: "aé".encode(encoding))
    attempt(lambda: b"a\xc3\xa9".decode(encoding))
    attempt(lambda: b"a\xff".decode(encoding))
attempt(lambda: "é日".encode("ascii", "replace"))
attempt(lambda: "éa".encode("ascii", errors="ignore"))
attempt(lambda: b"a\xffb\xe6\x97".decode("utf-8", "replace"))
attempt(lambda: str(b"ab", "ascii"))
print(issubclass(UnicodeDecodeError, ValueError))
