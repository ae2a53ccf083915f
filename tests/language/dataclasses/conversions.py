from dataclasses import asdict, astuple, dataclass, fields, is_dataclass


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass
class Leaf:
    n: int


@dataclass
class Tree:
    leaves: list
    index: dict


tree = Tree([Leaf(1), (Leaf(2),)], {"k": Leaf(3)})
print(asdict(tree), astuple(tree), asdict(tree)["leaves"] is tree.leaves)
print([f.name for f in fields(tree)], is_dataclass(Tree), is_dataclass(tree), is_dataclass({}))
attempt(lambda: asdict(1))
tree.leaves = [tree]
print(tree)
