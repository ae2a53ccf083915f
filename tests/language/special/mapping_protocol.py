class Lengths:
    def keys(self):
        return ["a", "bcd"]

    def __getitem__(self, key):
        return len(key)


d = {}
d.update(Lengths())
print(d, dict(Lengths()), {**Lengths()}, (lambda **k: k)(**Lengths()))
print("%(four)d" % Lengths(), "{xy}".format_map(Lengths()))
