class Like:
    """Equals the built-in value that it wraps."""

    def __init__(self, value):
        self.value = value

    def __hash__(self):
        return hash(self.value)

    def __eq__(self, other):
        return self.value == getattr(other, "value", other)

    def __repr__(self):
        return f"Like({self.value!r})"


VALUES = [1, 2.5, "a", "a string that is too long to be immediate", (1, "b"), None, 10**30, frozenset([1]), b"x", int]
for count in 3, len(VALUES):
    plain, wrapped = dict.fromkeys(VALUES[:count], "plain"), {Like(it): "wrapped" for it in VALUES[:count]}
    print([plain.get(Like(it)) for it in VALUES], [wrapped.get(it) for it in VALUES], set(plain) == set(wrapped))
    wrapped[1] = "replaced"
    print(wrapped[Like(1)], len(wrapped), wrapped.pop("a"), len(plain | wrapped))


class Folded(str):
    def __hash__(self):
        return super().__hash__() if self == self.lower() and str.islower(self) else str.__hash__(self.lower())

    def __eq__(self, other):
        return self.lower() == other.lower()


print({"oslo": 1}[Folded("OSLO")], {Folded("OSLO"): 2}["oslo"], {Folded("oslo"): 3}[Folded("Oslo")])


class Counted:
    calls = 0

    def __init__(self, n):
        self.n = n

    def __hash__(self):
        Counted.calls += 1
        return self.n


for size in 2, 12:
    keys = [Counted(n) for n in range(size)]
    members = set(keys)
    Counted.calls = 0
    keys[0].n = 1000
    copies = members | members, members & set(members), frozenset(members)
    print([each == members for each in copies], Counted.calls, keys[0] in members)
    keys[0].n = 0
    print(keys[0] in members, Counted.calls)


class ByIdentity:
    __hash__ = object.__hash__

    def __eq__(self, other):
        return True


one = ByIdentity()
print(len({one, one, ByIdentity()}))


class Meddles:
    def __hash__(self):
        return 0

    def __eq__(self, other):
        table.clear()
        return True


table = {Meddles(): 1}
table[Meddles()] = 2
print(list(table.values()))


class Fails:
    def __hash__(self):
        raise ValueError("no hash")


try:
    table[Fails()] = 1
except ValueError as error:
    print(error, len(table))


class ByName(type):
    def __hash__(cls):
        return len(cls.__name__)

    def __eq__(cls, other):
        return cls.__name__ == getattr(other, "__name__", None)


print(len({ByName("A", (), {}), ByName("A", (), {}), ByName("B", (), {})}))
