def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Version:
    def __init__(self, n, tag=""):
        self.n, self.tag = n, tag

    def __lt__(self, other):
        return self.n < other.n

    def __repr__(self):
        return f"v{self.n}{self.tag}"


items = [Version(2, "a"), Version(1), Version(3), Version(2, "b")]
print(sorted(items), sorted(items, reverse=True), min(items), max(items))
print(sorted([3, 1, 2], key=Version), sorted((0, v) for v in items), [items[1]] < [items[0]])
attempt(lambda: items[0] <= items[1])
attempt(lambda: sorted([Version(1), Version("a")]))
