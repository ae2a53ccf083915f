#!/usr/bin/env python3
"""Prints a program that gives random operands to the instructions and natives that have common cases.

python3.11 tests/oracle/common_cases.py SEED [COUNT]
"""

import random
import sys

HEAD = """
import abc, dataclasses, enum, itertools, operator, re
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from datetime import date, datetime
from decimal import Decimal

Point = namedtuple("Point", "x y")
Line = dataclasses.make_dataclass("Line", ["x", ("y", list, dataclasses.field(default_factory=list))])
Rank = dataclasses.make_dataclass("Rank", ["x", "y"], order=True)
State = enum.Enum("State", "OPEN SHUT")
Shape = abc.ABCMeta("Shape", (), {})
class Text(str): pass
class Row(dict):
    def __missing__(self, key): return "missing"

def show(use, a, b):
    try:
        result = use(a, b)
        print(type(result).__name__, ascii(result), ascii(a), ascii(b))
    except Exception as error:
        print(type(error).__name__, ascii(a), ascii(b))
"""
VALUES = r"""0; 1; -1; 2**63; True; None; 0.0; -2.5; 1.0; ''; 'x'; ' '; '12'; '-1.5'; '.'; 'é x';
' a\x1cb x '; 'x' * 20 + ' y'; Text('x'); b''; b'xy'; []; [1, 'x']; ['x', 'y']; (); (1, 'x');
('x', 'é'); (1.0, None); {}; {'x': 1, 1: 2}; {'x' * 20: 1, (1, 'x'): 2}; {1}; slice(1, None);
slice(-9, 1); Point(1, 'x'); Line(1); Row(x=1); Counter('xx'); defaultdict(list); deque([1, 2]);
OrderedDict(x=1, y=2); Decimal('1.50'); Decimal('-1.5'); Decimal('-0'); Decimal(2**62);
date(2026, 1, 2); date(2025, 3, 4); datetime(2026, 1, 2); State.OPEN"""
USES = """a + b; a - b; a == b; a != b; a < b; a >= b; -a; a in b; a[b]; operator.setitem(a, b, 7);
operator.delitem(a, b); a / b; a // b; a & b; dict(zip(a, b)); list(enumerate(a, b));
operator.iadd(a, b); operator.lt(a, b); a * Decimal('0.1'); {a: b for _ in 'x'}; f'{a}';
[it for it in a]; [it for it in enumerate(a)]; [it for it in zip(a, b)]; [*a]; {**a}; not a;
[it for it in map(str, a)]; abs(a); bool(a); float(a); int(a); str(a); len(a); list(a); tuple(a);
getattr(a, 'x', b); hasattr(a, 'y'); isinstance(a, (type(b), Line)); isinstance(a, Shape);
issubclass(type(a), type(b)); max(a, b); min(a, b); next(iter(a), b); ord(a); round(a); range(a, b);
dict.get(a, b); a.setdefault(b, 7); a.pop(b, 7); list(dict.items(a)); list.append(a, b);
list.pop(a); deque(a); a.popleft(); a.move_to_end(b); str.startswith(a, b); str.endswith(a, b);
str.isdigit(a); str.isspace(a); str.upper(a); str.strip(a); str.lstrip(a, b); str.rstrip(a, b);
str.split(a); str.split(a, b); str.join(a, b); str.partition(a, b); str.rpartition(a, b);
a | b; a ^ b; a in (None, int, 1, 'x'); (a, 1) == (b, 1); {'x': a, 'y': 1} == {'x': b, 'y': 1};
str.split(a, ' ', b); sum([a, b]); f'{a:>4}'; f'{a:,.1f}'; '{:.1f}'.format(a); id(a) == id(a);
max(a, b, 1); min(0, a, b); list.pop(a, b); str.removeprefix(a, b); str.removesuffix(a, b);
str.replace(a, b, 'é'); str.replace(a, 'x', b); Line(a) == Line(b); Rank(a, 1) < Rank(b, 2);
Rank(1, a) >= Rank(1, b); Rank(a, b) != Rank(b, a); sorted([Rank(a, 1), Rank(b, 0)]);
list(zip('abcde', itertools.cycle(a))); list(itertools.chain.from_iterable([a, [], b]));
Point(a, y=b); Point(a, x=b); Line(a); Line(y=a, x=b); re.findall(r'[^\\sy]+|.*', a)"""


def main(seed: str, count: str = "150") -> None:
    chance = random.Random(int(seed))
    values, uses = ([each.strip() for each in text.split(";")] for text in (VALUES, USES))
    print(HEAD)
    for use in chance.choices(uses, k=int(count)):
        print(f"show(lambda a, b: {use}, {chance.choice(values)}, {chance.choice(values)})")


if __name__ == "__main__":
    main(*sys.argv[1:])
