edges = [
    (4, "a", "b"),
    (1, "b", "c"),
    (3, "a", "c"),
    (2, "c", "d"),
    (5, "b", "d"),
    (7, "e", "d"),
    (1, "f", "g"),
]
parent = {}


def find(node):
    if parent.setdefault(node, node) != node:
        parent[node] = find(parent[node])
    return parent[node]


chosen = []
for cost, *ends in sorted(edges):
    a, b = map(find, ends)
    if a != b:
        parent[a] = b
        chosen += [("-".join(ends), cost)]
print(chosen, sum(cost for _, cost in chosen), sorted({find(n) for n in list(parent)}))
