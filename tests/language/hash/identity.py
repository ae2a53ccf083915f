class Node:
    pass


class Edge:
    def __init__(self, node):
        self.node = node

    def __hash__(self):
        return hash((self.node, id(self.node)))

    def __eq__(self, other):
        return isinstance(other, Edge) and self.node is other.node


nodes = [Node() for _ in range(12)]
others = [[], {}, None, True, 1, 1.0, "a", "a string that is on the heap", len, int, Node, Edge.__hash__, (1, 2)]
ids = [id(each) for each in nodes + others]
print(len(set(ids)), ids == [id(each) for each in nodes + others], all(type(each) is int and each > 0 for each in ids))
print(len({hash(node) for node in nodes}), hash(nodes[0]) == object.__hash__(nodes[0]))

weights = {Edge(node): weight for weight, node in enumerate(nodes)}
weights[nodes[3], Edge(nodes[3])] = "mixed"
print(weights[Edge(nodes[7])], Edge(Node()) in weights, weights[nodes[3], Edge(nodes[3])])
nan = float("nan")
print(hash(nan) == hash(nan), hash(frozenset(nodes)) == hash(frozenset(reversed(nodes))))
