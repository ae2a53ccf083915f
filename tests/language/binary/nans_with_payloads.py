import math
import struct

for code, plain in ("d", "000000000000f8ff"), ("f", "0000c07f"), ("e", "017e"):
    print(struct.pack(f"<{code}", *struct.unpack(f"<{code}", bytes.fromhex(plain))).hex())

[missing] = struct.unpack("<f", b"\xff\xff\xff\xff")
print(missing, math.isnan(missing), math.copysign(1, missing), struct.pack("<fe", 1.5, missing).hex())
