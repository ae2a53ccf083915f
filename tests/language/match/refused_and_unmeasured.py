from collections.abc import Mapping, Sequence

for pattern in "_ | 1", "(None | _) | _", "x | [x] if x", "1 | _", 'f"a"':
    try:
        compile(f"match 1:\n case {pattern}: pass", "text", "exec")
        print("allowed")
    except SyntaxError:
        print("SyntaxError")

for kind in Mapping, Sequence:
    match kind.register(type("NoLength", (), {}))():
        case [*_]:
            print("sequence")
        case {}:
            print("mapping")
