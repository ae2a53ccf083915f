print("made")  # The test saves and restores the machine here.

USES = {
    "repr": lambda: repr(a),
    "format": lambda: "%s" % [a] + f"{a}",
    "equal": lambda: a == b,
    "less": lambda: a < b,
    "search": lambda: [a].count(b),
    "sort": lambda: sorted([a, b]),
    "hash": lambda: isinstance(a, tuple) and b in {a: 1},
    "isinstance": lambda: isinstance(1, a),
    "call": lambda: a(),
    "dumps": lambda: json.dumps(a),
    "loads": lambda: json.loads("[" * 200_000 + "]" * 200_000),
    "collect": lambda: sum(len("x" * 10**6) for _ in range(600)),
}

for name, use in USES.items():
    print(name)
    try:
        use()
    except (RecursionError, TypeError, ValueError):
        pass
