part = slice(1, None, 2)
print(part, part.start, part.stop, part.step, slice(3))
print("abcdef"[part], part.indices(5), slice(None, None, -1).indices(4))
print(part == slice(1, None, 2))


class Echo:
    def __getitem__(self, key):
        return key


print(Echo()[1:2, ::3], Echo()[:], Echo()["a":"b"], Echo()[1,], Echo()[()], Echo()[...])
