def attempt(function, *arguments):
    try:
        return function(*arguments)
    except UnicodeError as error:
        return str(error)


for name in "utf-16", "utf-16-be", "UTF-32", "utf_32_be", "utf-8-sig":
    encoded = "aé😀".encode(name)
    print(encoded, encoded.decode(name), attempt(encoded[:-1].decode, name), encoded[:-2].decode(name, "replace"))
for damaged in b"\xfe\xff\0a", b"\0\xdca\0", b"\0\xd8a\0", b"\0\0\x11\0", b"\0\xd8\0\0":
    print(ascii(attempt(damaged.decode, "utf-16")), ascii(attempt(damaged.decode, "utf-32")))

pages = [f"cp{1250 + n}" for n in (0, 1, 2, 3, 4, 6, 7, 8)] + [f"iso-8859-{n}" for n in (2, 3, 4, 5, 6, 7, 8, 10, 13, 14, 15, 16)]
for name in pages + ["latin2", "latin9", "koi8-r", "cp866", "mac-roman"]:
    text = bytes(range(128, 256)).decode(name, "ignore")
    print(name, text.encode("utf-16-be").hex(), text.encode(name).hex())
print(attempt("a€中文".encode, "cp1252"), attempt(b"a\x81".decode, "windows-1252"), "€中".encode("cp1252", "replace"))
