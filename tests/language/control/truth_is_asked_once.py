class Flag:
    def __init__(self, name, truth):
        self.name, self.truth = name, truth

    def __bool__(self):
        print(self.name, end="")
        return self.truth

    def __lt__(self, other):
        return self


for bits in range(8):
    a, b, c = (Flag(name, bool(bits >> i & 1)) for i, name in enumerate("abc"))
    print("", (a and b or c).name, ((a or b) and c).name, (a < b < c).name, end=" ")
    if not (a and b) or a < b < c:
        print(" yes", end="")
    while not a < b < c:
        break
    print()
