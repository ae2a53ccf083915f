ALPHABET = "".join(chr(c) for a, z in ("AZ", "az", "09") for c in range(ord(a), ord(z) + 1)) + "+/"


def base64(data):
    for start in range(0, len(data), 3):
        chunk = data[start : start + 3]
        n = int.from_bytes(chunk.ljust(3, b"\0"), "big")
        yield "".join(ALPHABET[n >> s & 63] for s in (18, 12, 6, 0))[: len(chunk) + 1].ljust(4, "=")


def crc32(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xEDB88320 & -(crc & 1)
    return ~crc & 0xFFFFFFFF


for data in (b"", b"a", b"123456789", b"\xff\xfe"):
    print("".join(base64(data)), "%08x" % crc32(data))
