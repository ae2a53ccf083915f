for text in (
    "",
    "it's",
    'say "x"',
    "'\"",
    "a\\b",
    "\n\r\t\0\x1b\x7f",
    "\x80\xa0\xad\xff",
    "é日本😀",
    "\u200b\u2028\ufeff",
    "\U000e0001",
):
    print(repr(text))
    print(ascii(text))
    print(len(text), [text])
print(repr(repr("a'b")), ascii(["é", {"ü": 1}]))
