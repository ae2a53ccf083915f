def attempt(function):
    try:
        print(repr(function()))
    except Exception as error:
        print(type(error).__name__)


data = bytearray(b"abcdefgh")
view = memoryview(data)
part = view[2:6]
part[0] = 67
part[2:] = b"EF"
view[::-4] = b"12"
print(data, bytes(part), part.tolist(), len(part), part[-1], part.obj is data, part.hex(), list(reversed(part)), 67 in part)
print(view.format, view.itemsize, view.shape, view[::2].strides, view[::2].contiguous, view.nbytes, view.readonly)
words = view.cast("h")
words[0] = -2
print(words.tolist(), data, words.cast("B") == data, view.cast("d")[0], view.cast("c")[1], words == view)
print(memoryview(b"ab") == b"ab", b"ab" != memoryview(b"ab"), {memoryview(b"ab"): 1}[b"ab"], str(memoryview(b"ab"), "ascii"))
attempt(lambda: hash(view))
attempt(lambda: view < view)
attempt(lambda: view[8])
attempt(lambda: view[:3].cast("i"))
attempt(lambda: view.__setitem__(0, 256))
attempt(lambda: view.__setitem__(slice(2), b"abc"))
attempt(lambda: view.toreadonly().__setitem__(0, 1))
attempt(lambda: memoryview("text"))

buffer = bytearray(b"head:body")
with memoryview(buffer) as whole:
    head = bytes(whole[:4])
del buffer[:5]
print(head, buffer, whole == whole, whole == b"")
attempt(lambda: len(whole))
