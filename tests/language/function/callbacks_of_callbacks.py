class Lazy:
    def __init__(self, n):
        self.n = n

    def __lt__(self, other):
        return max(self) < max(other)

    def __iter__(self):
        return (min(range(k + 1), key=lambda x: -x) for k in range(self.n))

    def __repr__(self):
        return "+".join(map(str, sorted(self, key=lambda k: f"{k:02}", reverse=True)))


print(sorted(map(Lazy, (3, 1, 2))))
print("%s" % {"nested": [(Lazy(2),)]})
