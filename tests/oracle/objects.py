#!/usr/bin/env python3
"""Prints a random program about classes: slots, dataclasses as keys, subclasses of numbers and containers, and stacks of wrappers."""

import random
import sys

HEAD = """
import collections, copy, dataclasses, functools, inspect, itertools, json, operator, pickle
from dataclasses import dataclass, field

def show(text):
    try:
        print(text, "->", text_of(CASES[text]()))
    except Exception as error:
        print(text, "raises", type(error).__name__)

def text_of(value):
    return f"{type(value).__name__} {value!r}"

class Checked:
    def __set_name__(self, owner, name):
        self.name = "_" + name
    def __get__(self, instance, owner):
        return 0 if instance is None else getattr(instance, self.name)
    def __set__(self, instance, value):
        object.__setattr__(instance, self.name, abs(value))

def doubled(function):
    @functools.wraps(function)
    def wrapper(*args):
        return 2 * function(*args)
    return wrapper

def equal_by_sign(cls):
    cls.__eq__ = lambda self, other: (self.a < 0) == (other.a < 0)
    return cls

CASES = {}
"""
NAMES = ["a", "b", "c"]


def case(expression):
    print(f"CASES[{expression!r}] = lambda: {expression}\nshow({expression!r})")


def slots(rng, tag):
    """A chain of classes, each of which has some names as slots, constants or properties."""
    base = rng.choice(["object", "object", "list", "dict", "Exception"])
    for level in range(3):
        name, slotted = f"S{tag}_{level}", rng.sample(NAMES, rng.randrange(3))
        print(f"class {name}({base}):\n    pass")
        if slotted or rng.random() < 0.3:
            print(f"    __slots__ = {tuple(slotted)}")
        for other in NAMES:
            if other not in slotted and rng.random() < 0.3:
                print(f"    {other} = {rng.choice([level, 'property(lambda self: -1)', 'lambda self: 0'])}")
        base = name
    print(f"x = {base}()")
    for _ in range(12):
        name = rng.choice([*NAMES, "d"])
        read = f"callable(it := getattr(%s, {name!r}, 'absent')) or it"
        case(rng.choice([f"setattr(x, {name!r}, {rng.randrange(100)})"] * 3 + [f"(callable(it := x.{name}) or it)", f"delattr(x, {name!r})",
                        "vars(x)", f"vars(x).update({name}=7)", f"({read % 'copy.copy(x)'})", f"type({base}.{name}).__name__",
                        f"({read % 'x'})"]))


def records(rng, tag):
    name, options = f"R{tag}", {it: True for it in ("frozen", "slots", "unsafe_hash", "order", "kw_only") if rng.random() < 0.4}
    print("@equal_by_sign\n" * (rng.random() < 0.2) + f"@dataclass(**{options})\nclass {name}:")
    for each in NAMES:
        print(f"    {each}: int = {rng.choice(['1', 'field(default=2, compare=False)', 'field(default_factory=int)'] + ['Checked()'] * ('slots' not in options))}")
    if rng.random() < 0.4:
        print(f"class {name}_sub({name}):\n    {rng.choice(['pass', '__slots__ = ()', 'b = Checked()', '__slots__ = (*chr(98),)'])}")
        name += "_sub"
    print(f"xs = lambda: [{name}(a=a, b=b) for a, b in {[(rng.randrange(-2, 3), rng.randrange(-2, 3)) for _ in range(8)]}]")
    for expression in ("len(set(xs()))", "list(dict.fromkeys(xs()))", "sorted(xs())", "copy.deepcopy(xs())", "copy.copy(xs()[0])",
                       "vars(xs()[0])", f"str(inspect.signature({name}))", "dataclasses.asdict(xs()[1])", "hash(xs()[2])"):
        case(expression)


def operators(rng, tag):
    samples = {"int": "6", "float": "1.5", "complex": "2j", "str": "'a%s'", "list": "[1]", "tuple": "(1,)", "bytes": "b'%a'"}
    symbols = {"add": "+", "sub": "-", "mul": "*", "truediv": "/", "floordiv": "//", "mod": "%", "and": "&"}
    operands = ["3", "True", "0.5", "1j", "'c'", "[2]"]
    for side in "LR":
        base = rng.choice([*samples, "int", "float", "float"])
        print(f"class {side}{tag}({base}):\n    pass")
        for method in [prefix + name for name in symbols for prefix in ("", "r") if rng.random() < 0.4]:
            answer = "NotImplemented" if base in ("int", "float", "complex") and rng.random() < 0.2 else repr(side + method)
            print(f"    def __{method}__(self, other): return {answer}")
        operands += [f"{side}{tag}({samples[base]})"] * 3
    for _ in range(40):
        left, right, name = rng.choice(operands), rng.choice(operands), rng.choice(list(symbols))
        case(rng.choice([f"{left} {symbols[name]} {right}"] * 3 + [f"operator.i{name}({left}, {right})", f"sum([{left}, {right}])"]))


def containers(rng, tag):
    """A subclass of a container that overrides some of its methods, given to functions that may or may not call them."""
    base, sample = rng.choice([("list", [3, 1, 2]), ("tuple", (3, 1, 2)), ("set", {3, 1, 2}), ("collections.deque", [3, 1, 2])]
                              + [(it, {3: 4, 1: 5}) for it in ("dict", "dict", "collections.OrderedDict", "collections.Counter")])
    overrides = {"__iter__(self)": "iter([1])", "__len__(self)": "1", "__contains__(self, item)": "item == 9", "__getitem__(self, key)": "7",
                 "__reversed__(self)": "iter([8])", "__bool__(self)": "False", "__repr__(self)": "'mine'"}
    uses = """list(x) tuple(x) [*x] sorted(x) sum(x) max(x) set(x) frozenset(x) list(reversed(x)) bool(x) 1in(x) 9in(x) str(x) x.copy() json.dumps(x)
              json.dumps(x,indent=1) dict.fromkeys(x) collections.deque(x) collections.Counter(x) list(zip(x,x)) list(enumerate(x)) copy.copy(x)
              copy.deepcopy(x) x==plain plain==x {0}.union(x) {1,3}.intersection(x) {1,2}.issuperset(x) bytes(x) list(itertools.chain(x))""".split()
    if isinstance(sample, dict):
        overrides |= {"keys(self)": "[3]", "items(self)": "[(0, 0)]", "values(self)": "[6]", "get(self, *args)": "2", "__missing__(self, key)": "0"}
        uses += "dict(x) {**x} {0:0}|x x|{0:0} x[9] x.get(9) list(x.items()) list(x.values()) collections.OrderedDict(x) x.pop(3) x.setdefault(9)".split()
    else:
        uses += "x+plain plain+x x*2 x|plain plain&x plain-x x<=plain x.count(1) x.index(1) x.pop()".split()
    print(f"class C{tag}({base}):\n    pass")
    for method in rng.sample(list(overrides), rng.randrange(4)):
        print(f"    def {method}: return {overrides[method]}")
    for use in rng.sample(uses, 15):
        case(f"(lambda x, plain: {use.replace('in(x)', ' in x') if use[0].isdigit() else use})(C{tag}({sample}), {base}({sample}))")


def wrappers(rng, tag):
    print("def f(x, y=1):\n    print('called', x, y)\n    return x + y\nfs = [f]")
    for _ in range(4):
        wrap = rng.choice(["functools.cache(%s)", "functools.lru_cache(1)(%s)", "doubled(%s)", "functools.partial(%s)",
                           "functools.update_wrapper(functools.partial(%s), rng_choice)", "functools.wraps(rng_choice)(functools.cache(%s))"])
        print(f"fs.append({wrap.replace('rng_choice', 'fs[len(fs) // 2]') % 'fs[-1]'})")
    for _ in range(10):
        which = f"fs[{rng.randrange(5)}]"
        case(rng.choice([f"{which}({rng.randrange(3)})"] * 3 + [f"sorted(vars({which}))", f"{which}.cache_info()"]))


def main():
    rng = random.Random(int(sys.argv[1]))
    print(HEAD)
    for tag in range(3):
        for family in slots, records, operators, containers, wrappers:
            family(rng, tag)


if __name__ == "__main__":
    main()
