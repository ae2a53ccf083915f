class Left:
    def __iadd__(self, other):
        print("iadd")
        return NotImplemented

    def __add__(self, other):
        print("add")
        return "sum" if other == 1 else NotImplemented

    def __isub__(self, other):
        pass


class Right:
    def __radd__(self, other):
        return "reflected"


a, b, c, d = Left(), Left(), Left(), 5
a += 1
b += Right()
c -= 1
d += Right()
print(a, b, c, d)
