class Stack(list):
    def __init__(self, items=(), name="s"):
        super().__init__(items)
        self.name = name

    def top(self):
        return self[-1]


s = Stack([2, 1])
s.append(3)
s += [0]
s.sort()
print(s, s.top(), s.name, len(s), s == [0, 1, 2, 3], isinstance(s, list), [*s], bool(Stack()))
print(type(s).__name__, type(s[:]).__name__, type(s + s).__name__, type(s.copy()).__name__)
