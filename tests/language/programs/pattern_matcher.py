def matches(pattern, text):
    if not pattern:
        return not text
    first = bool(text) and pattern[0] in (text[0], ".")
    if pattern[1:2] == "*":
        return matches(pattern[2:], text) or first and matches(pattern, text[1:])
    return first and matches(pattern[1:], text[1:])


words = ["", "ab", "aab", "abcb", "b"]
for pattern in ("a*b", ".*", "a.*b", ".b", "c*"):
    print(f"{pattern!r:8}", [word for word in words if matches(pattern, word)])
