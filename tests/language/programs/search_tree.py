class Tree:
    def __init__(self, key):
        self.key, self.left, self.right = key, None, None

    def add(self, key):
        side = "left" if key < self.key else "right"
        if child := getattr(self, side):
            child.add(key)
        else:
            setattr(self, side, Tree(key))

    def __iter__(self):
        yield from self.left or ()
        yield self.key
        yield from self.right or ()

    @property
    def height(self):
        return 1 + max((c.height for c in (self.left, self.right) if c), default=0)


tree = Tree(50)
for n in range(1, 14):
    tree.add(n * 37 % 97)
print(*tree)
print(tree.height, 74 in tree, 75 in tree)
