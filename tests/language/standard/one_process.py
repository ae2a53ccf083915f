import codecs
import ctypes
import locale
import multiprocessing

with multiprocessing.RLock(), multiprocessing.Lock():
    print(multiprocessing.cpu_count() >= 1, hasattr(ctypes, "WinDLL"), hasattr(ctypes, "CDLL"))
print(sorted(["b", "é", "A", "a"], key=locale.strxfrm), locale.strcoll("a", "B") > 0, locale.strcoll("a", "a"))


def encode(text, errors="strict"):
    return text[::-1].encode("ascii", errors), len(text)


def decode(data, errors="strict"):
    return bytes(data).decode("ascii", errors)[::-1], len(data)


codecs.register(lambda name: codecs.CodecInfo(encode, decode) if name == "right_to_left" else None)
print("abé".encode("Right-To-Left", "replace"), b"abc".decode("right to left"), bytearray(b"12").decode("right_to_left"))
