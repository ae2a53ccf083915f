for value in (None, 0, 0.0, "", b"", [], (), {}, set(), range(0)):
    print(bool(value), not value, end=" ")
print("")
for value in (-1, 1e-300, "0", b"\0", [[]], (0,), {0: 0}, 2**64, len, int, iter([]), object()):
    print("yes" if value else "no", end=" ")
print(bool())
