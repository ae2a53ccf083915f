def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Node:
    def __init__(self):
        self.children = []

    def __repr__(self):
        print("(repr)", end="")
        return f"Node({self.children})"


root = Node()
root.children += [Node(), root]
print("before", root, "after")


class Failing:
    def __str__(self):
        raise KeyError


attempt(lambda: print("partial", Failing()))
