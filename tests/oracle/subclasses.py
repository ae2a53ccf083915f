"""Prints a program that uses subclasses of the built-in types, each with one special method.

The built-in types take shortcuts, and a shortcut may miss a method that CPython would call. The
argument is a seed, which chooses a sample of the uses.
"""

import itertools
import random
import sys

SAMPLE = 400
BASES = """object(); int(2); float(2); complex(2); str("12"); str("%s"); bytes(b"12");
bytearray(b"12"); list([1, 2]); tuple([1]); dict({1: 2}); set([1]); frozenset([1]); deque([1]);
array("b", [1]); OrderedDict({1: 2}); defaultdict(None, {1: 2})"""
OTHER_BASES = "Decimal(2); timedelta(2); date(2020, 1, 1)"
FINAL = "None; True; range(2); {1: 2}.keys()"
METHODS = """index=1; int=4; float=4.5; complex=3j; bool=False; len=1; iter=iter([7]);
getitem=[5][a[0]]; contains=a == (7,); reversed=iter([9]); str="S"; repr="R"; format="F";
bytes=b"B"; trunc=6; floor=6; round=6; abs=6; hash=6; next=6; missing=6; eq=True; lt=True; radd=6;
rmul=6"""
USES = r"""
7 in x; 5 in x; [0] * x; x * [0]; 'a' * x; b'a' * x; (0,) * x; deque([0]) * x;
array('b', [0]) * x; [0].__mul__(x); 'a'.__rmul__(x); operator.imul([0], x);
operator.imul(bytearray(b'a'), x); [4, 5, 6][x]; 'abc'[x]; b'abc'[x]; range(5)[x];
deque([4, 5, 6])[x]; [4, 5, 6][x:]; range(x); hex(x); chr(x); int(x); int(x, 10); int('11', x);
float(x); complex(x); complex(1, x); bool(x); not x; len(x); list(x); tuple(x); set(x);
frozenset(x); dict(x); dict.fromkeys(x); sorted(x); list(reversed(x)); sum(x); sum([x]);
sum([1.5, x]); sum([], x); min(x); max(x, 1); any(x); list(zip(x)); list(enumerate(x));
list(enumerate('a', x)); list(map(str, x)); [*x]; (lambda *a: a)(*x); {**x}; {*x}; str(x);
repr(x); ascii(x); format(x); format(x, '5'); f'{x}'; f'{x!s}'; '{}'.format(x);
'{0[0]}'.format(x); '{a}'.format_map(x); '%s' % x; '%r' % x; '%s' % (x,); '%d' % (x,);
'%x' % (x,); '%f' % (x,); '%c' % (x,); '%*d' % (x, 1); '%(a)s' % x; 'ab' % x; b'ab' % x;
b'%s' % (x,); b'%d' % (x,); b'%c' % (x,); b'%f' % (x,); x % (); x % []; x * 1; x + x[:0]; x[:];
+x; abs(x); round(x); round(x, 1); round(1.25, x); bytes(x); bytearray(x); bytes([x]);
x in b'\x01\x02'; x in '12'; x in range(3); x in [1]; x in {1: 1}; x in deque([1]);
b'\x01\x02'.find(x); b'12'.count(x); b''.join(x); ''.join(x); ''.join([x]); b''.join([x]);
','.join([x, x]); math.floor(x); math.ceil(x); math.trunc(x); math.sqrt(x); math.log(x);
math.fsum([x]); math.fsum(x); math.prod([x]); math.gcd(x, 4); math.factorial(x); math.isnan(x);
math.ldexp(1, x); math.hypot(x); operator.index(x); operator.length_hint(x);
operator.concat(x, x); operator.countOf(x, 7); operator.indexOf(x, 7); struct.pack('i', x);
struct.pack('d', x); struct.pack('?', x); array('b', x); array('d', [x]); array('b', [x]);
deque(x); deque([], x); OrderedDict(x); Counter(x); list(itertools.chain(x));
list(itertools.islice('abc', x)); list(itertools.repeat(0, x)); list(itertools.product(x));
json.dumps(x); json.dumps({x: 1}); copy.copy(x); callable(x); next(x); pow(2, x); divmod(7, x);
1 << x; int.from_bytes(x); 1 .to_bytes(x); 'a'.center(x); 'a b c'.split(None, x);
'12'.startswith(x); [4, 5, 6].pop(x); {1}.union(x); {1, 7}.intersection(x); {1}.isdisjoint(x);
{1}.issubset(x); {1, 7}.difference(x); {1}.issuperset(x); {1}.symmetric_difference(x);
{1: 1, 7: 1}.keys() & x; {1: 1}.keys().isdisjoint(x); operator.iadd([0], x);
operator.iadd(deque(), x); operator.iadd(bytearray(), x); operator.ior({}, x);
changed([0], 'extend', x); changed(bytearray(), 'extend', x); changed(bytearray(), 'append', x);
changed(array('b'), 'extend', x); changed({}, 'update', x);
changed([0], '__setitem__', slice(0, 1), x);
changed(bytearray(1), '__setitem__', slice(0, 1), x); changed(x, 'extend', x);
changed(x, 'update', {3: 4}); changed(x, 'setdefault', 3, 4); unpack_one(x); unpack_rest(x);
matched(x); x[9]; x.get(9); x.copy(); x.strip(); x.lower(); x.replace(x[:0], x[:0]); x.format();
x.format_map({}); x.center(0); x.ljust(0); x.zfill(0); x.expandtabs(); x.removeprefix(x[:0]);
x.partition(x + x)[0]; x.rpartition(x + x)[2]; x.split()[0]; x.split(x + x)[0];
x.splitlines()[0]; 'a12'.partition(x)[1]; x.real; x.conjugate(); x.numerator; x.__index__();
x.__str__(); Decimal(x); slice(x).indices(5); slice(3).indices(x); sorted([2, 1], reverse=x);
heapq.nsmallest(1, x); list(filter(None, [x])) == []; [x] == [1]; [x] < [1]; [1].count(x);
range(3).index(x); range(3).count(x); ord(x); memoryview(x).tolist(); x == x; x != 1;
memoryview(b"\\1") == x; memoryview(b"\\1") != x; bisect.bisect(x, 1); bisect.bisect_left([1, 2], 1, x)
"""
PREAMBLE = """
import copy, heapq, itertools, json, math, operator, struct, warnings
import bisect
from array import array
from collections import Counter, OrderedDict, defaultdict, deque
from datetime import date, timedelta
from decimal import Decimal

warnings.simplefilter("ignore")
calls = []

def derive(base, name, function):
    def method(self, *a):
        calls.append(name)
        return function(*a)
    return type("Derived", (base,), {f"__{name}__": method})

def changed(target, name, *arguments):
    getattr(target, name)(*arguments)
    return target

def unpack_one(x):
    [only] = x
    return only

def unpack_rest(x):
    first, *rest = x
    return first, rest

def matched(x):
    match x:
        case [first, *_] | {1: first} | (2 as first):
            return first

def show(label, function, makers):
    operands = [make() for make in makers]
    calls.clear()
    try:
        result = function(*operands)
    except Exception as error:
        result = type(error)
    order, text = calls[:] if len(operands) == 2 else "", repr(result)
    text = sorted(text) if isinstance(result, (set, frozenset)) else text
    print(*label, type(result).__name__, "" if " object" in text else text, order)
"""


def listed(text: str) -> list[str]:
    return [each.strip() for each in text.split(";")]


def operands(bases: str, methods: str) -> list[str]:
    made = listed(bases)
    for base, method in itertools.product(listed(bases), ["unused=0", *listed(methods)]):
        (kind, _, arguments), (name, _, result) = base.partition("("), method.partition("=")
        made.append(f"derive({kind}, '{name}', lambda *a: {result})({arguments}")
    return made


def all_uses() -> list[tuple[str, ...]]:
    """Each is a function and its operands, as source."""
    uses: list[tuple[str, ...]] = []
    uses += itertools.product([f"lambda x: {it}" for it in listed(USES)], operands(BASES, METHODS))
    compared = "eq=NotImplemented; lt=NotImplemented; gt=5; iter=iter([7]); index=49; len=0"
    groups = [(["eq", "ne", "lt", "contains"], compared)]
    for name in "add", "mul", "mod", "or", "sub":
        declining = "; ".join(f"{side}{name}=NotImplemented" for side in ("", "r", "i"))
        other = {"mul": "index=2", "mod": "getitem=2"}.get(name, "iter=iter([7])")
        groups.append(([name, f"i{name}"], f"{name}=7; r{name}=8; {declining}; {other}"))
    for names, methods in groups:
        each = listed(FINAL) + operands(f"{BASES}; {OTHER_BASES}", methods)
        uses += itertools.product([f"operator.__{name}__" for name in names], each, each)
    return uses


def main(seed: str) -> None:
    print(PREAMBLE)
    for function, *given in random.Random(seed).sample(all_uses(), SAMPLE):
        makers = ", ".join(f"lambda: {each}" for each in given)
        print(f"show({[function, *given]}, {function}, [{makers}])")


if __name__ == "__main__":
    main(sys.argv[1])
