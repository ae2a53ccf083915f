#!/usr/bin/env python3
"""Prints a random program that calls the library's shortcuts, with arguments on both sides of where they decline."""

import random
import sys

HEAD = """
import bisect, copy, csv, heapq, io, json, pickle, re
from collections import *
from datetime import *
from decimal import Decimal as D, Inexact, getcontext, localcontext
from itertools import *
from operator import attrgetter, itemgetter
from zoneinfo import ZoneInfo as Z

def show(operation):
    try:
        print(repr(operation()))
    except Exception as error:
        print(type(error).__name__)

class Day(date): pass
class Money(D): pass
class Box:
    def __init__(self, item): self.item = item
    def __lt__(self, other): return self.item < getattr(other, "item", other)
    def __gt__(self, other): return self.item > other
    def __repr__(self): return f"Box({self.item!r})"

def written(rows, newline, **options):
    out = io.StringIO(newline=newline)
    csv.writer(out, **options).writerows(rows)
    return out.getvalue(), out.tell(), out.newlines

def heaped(items, extra):
    heapq.heapify(items)
    heapq.heappush(items, extra)
    return items[:], heapq.heapreplace(items, extra), heapq.heappop(items), items

def matched(found):
    return found and (found.span(), found[0], found.groups("-"), found.groupdict(), found.lastindex, found.end(found.re.groups))

def copied(value):
    one, two = copy.deepcopy([value, value])
    return one, one is two, copy.copy(Box(value)).item is value

def in_turn(number):
    with localcontext() as context:
        first = number / 3, context.flags[Inexact]
        context.clear_flags()
        context.prec = 4
        second = number / 3, context.flags[Inexact]
        context.traps[Inexact] = True
        show(lambda: number / 3)
    return first, second, number / 3

def drained(iterator):
    return [each for each in islice(iterator, 3)], next(iterator, None), list(islice(iterator, 9))
"""
ZONES = ["None", "timezone.utc", "timezone(timedelta(hours=-3, minutes=-30))", "timezone(timedelta(seconds=3601), 'odd')",
         "Z('Europe/London')", "Z('Europe/Berlin')", "Z('Australia/Lord_Howe')", "Z('Asia/Tokyo')", "Z('UTC')"]
DAYS = ["2026, 3, 29", "2026, 10, 25", "2050, 3, 27", "2050, 10, 30", "2026, 4, 5", "1990, 10, 28", "1800, 1, 1", "2024, 2, 29",
        "2027, 1, 2", "999, 12, 31"]
FIELDS = {"%Y": ["2026", "0999", "26"], "%y": ["68", "69"], "%m": ["02", "2", "12", "13"], "%d": ["01", "9", "29", "31", "00"],
          "%H": ["0", "23", "24"], "%I": ["12", "1"], "%p": ["am", "PM"], "%M": ["59", "7"], "%S": ["05", "61"], "%f": ["5", "123456"],
          "%b": ["feb", "May"], "%B": ["June", "Jun"], "%a": ["Mon"], "%z": ["Z", "+01:00", "-0530", "+010000"], "%j": ["060"]}
ATOMS = ["a", "b", "é", ".", r"\d", r"\w", r"\s", "[ab]", "[^a]", r"\b", "^", "$", "(a|b)", "(1)?", "(?=a)", "(?:ab|1)"]


class Writer:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)

    def pick(self, *choices: object) -> str:
        return str(self.rng.choice(choices))

    def text(self, alphabet: str, most: int) -> str:
        return repr("".join(self.rng.choices(alphabet, k=self.rng.randrange(most))))

    def items(self, *choices: object) -> str:
        return f"[{', '.join(self.pick(*choices) for _ in range(self.rng.randrange(9)))}]"

    def moment(self) -> str:
        pick = self.pick
        clock = f"{pick(0, 1, 1, 2, 12, 15)}, {pick(0, 30, 59)}, {pick(0, 59)}, {pick(0, 0, 500, 999999)}"
        return f"datetime({pick(*DAYS)}, {clock}, {pick(*ZONES)}, fold={pick(0, 1)})"

    def delta(self) -> str:
        units = self.rng.sample(["days", "seconds", "microseconds", "milliseconds", "hours"], self.rng.randrange(3))
        return f"timedelta({', '.join(f'{unit}={self.pick(1, -1, 7, 0.5, -2.5, 1.5e-6, 999999999)}' for unit in units)})"

    def money(self) -> str:
        return f"D({self.pick(0, '-0.00', 1, '1.0', 0.5, '2.50', -2.5, 0.1, '1E+3', '1E+30', '1E-8', 1234.565, '9' * 28, 2**96)!r})"

    def dates(self) -> str:
        pick, moment, delta = self.pick, self.moment, self.delta
        directives, gap = self.rng.sample(sorted(FIELDS), self.rng.randrange(1, 5)), pick("", " ", "/", "é")
        shown = gap.join([*directives, pick("%F", "%T", "%G-%V-%u", "%A", "%%", "%Z", "%-d")])
        return pick(
            f"datetime.strptime({gap.join(pick(*FIELDS[it]) for it in directives)!r}, {gap.join(directives)!r})",
            f"{moment()}{pick('', '.date()', '.time()', '.timetz()')}.{pick(f'strftime({shown!r})', 'isoformat()', '__str__()')}",
            f"{moment()}.isoformat(' ', {pick('minutes', 'seconds', 'milliseconds', 'microseconds', 'hours')!r})",
            f"{moment()}.{pick('timestamp', 'utcoffset', 'dst', 'tzname', 'isocalendar', 'weekday', 'toordinal', 'timetuple')}()",
            f"{moment()}.astimezone({pick(*ZONES[1:])})", f"{moment()} {pick('-', '<', '==')} {moment()}",
            f"[(it == (there := it.astimezone(timezone.utc)), len({{it, there}})) for it in [{moment()}]]",
            f"datetime.fromtimestamp({moment()}.timestamp() + {pick(0, 0.0000005, -3600)}, {pick(*ZONES)})",
            f"datetime.fromisoformat(str({moment()}))", f"{moment()}{pick('', '.date()')} {pick('+', '-')} {delta()}",
            f"{delta()} {pick('+', '-', '/', '//', '%', '<')} {delta()}", f"{delta()} {pick('*', '/', '//')} {pick(0, 2, -2, 3)}",
            f"{pick('str', 'abs', 'bool', 'hash', '-', 'timedelta.total_seconds', 'timezone')}({delta()})",
            f"{moment()}.replace({pick('year=2025', 'tzinfo=None', 'fold=1', 'day=31, hour=3')})",
            f"datetime.combine({moment()}, {moment()}.timetz())",
            f"[{{it: 1}}.get(pickle.loads(pickle.dumps(it))) for it in [{moment()}{pick('', '.date()', '.time()')}]]",
        )

    def decimals(self) -> str:
        pick, money = self.pick, self.money
        keys = self.items(money(), money(), 1, 0, 0.5, 0.1, 1000, 10**30, "Money('0.1')", "Money(1)")
        days = self.items("date(2026, 1, 1)", "Day(2026, 1, 1)", "date(2026, 1, 2)", "datetime(2026, 1, 1)", "(1, date(2026, 1, 1))")
        method = pick("normalize()", "to_integral_value()", "to_integral('ROUND_UP')", "scaleb(-2)", "is_zero()", "copy_abs()", "as_tuple()")
        return pick(f"Counter({keys})", f"set({keys})", f"Counter({days})", f"{days}.count(date(2026, 1, 1))", f"in_turn({money()})",
                    f"{pick('sorted', 'sum', 'max')}({self.items(money(), money(), money(), 1)})", f"{money()}.{method}",
                    f"{pick('int', 'float', 'round', 'bool', 'hash', 'str')}({money()})", f"divmod({money()}, {money()})",
                    f"{money()} ** {pick(0, 1, 2, 3)}")

    def patterns(self) -> str:
        pick = self.pick
        parts = [pick(*ATOMS) + pick("", "", "", "*", "+", "?", "{2}", "+?") for _ in range(self.rng.randrange(1, 4))]
        source = pick("{}{}", "({}){}", "(?P<n>{})({})", "{}|{}").format(parts[0], "".join(parts[1:]))
        pattern, text = f"re.compile({source!r}, {pick(0, 0, 're.I')})", self.text(pick("aab1 A", "abé1\n"), 20)
        replacement = pick("", "-", r"<\1>", r"\g<n>\g<0>\n", r"\\", r"\2", r"\q")
        return pick(f"matched({pattern}.{pick('match', 'search', 'search', 'fullmatch')}({text}{pick('', ', 2', ', -1, 5')}))",
                    f"{pattern}.findall({text})", f"{pattern}.split({text}, {pick(0, 0, 2, -1)})",
                    f"[matched(it) for it in {pattern}.finditer({text})]", f"{pattern}.subn({replacement!r}, {text}, {pick(0, 0, 1)})",
                    f"{pattern}.sub(lambda it: it[0] * 2, {text})")

    def tables(self) -> str:
        pick = self.pick
        options = pick("", "", "delimiter=';'", "quoting=1", "skipinitialspace=True", "strict=True", "lineterminator='\\n'")
        text, field = self.text('aaé,,;"" \n\r', 25), self.text('aé,;" \n\r', 5)
        newline = pick("''", "'\\n'", "None")
        row = self.items(field, field, "''", None, True, -7, 0.1, 1e22, self.money(), self.moment(), "date(2026, 1, 1)")
        record = ",".join(pick('"a"', '"b"', '"a long key for a field"') + pick(":", ": ") + pick(0, "-0", "01", 10**18, '"x"', '"é\\n"', "[1]", 1.5, "")
                          for _ in range(self.rng.randrange(6)))
        return pick(f"list(csv.reader(io.StringIO({text}, newline={newline}), {options}))", f"list(csv.DictReader({text}.split('\\n'), {options}))",
                    f"written([{row}, [{field}]], {newline}, {options})", f"json.loads({'{' + record + '}' + ' ' * 20!r})")

    def containers(self) -> str:
        pick = self.pick
        numbers, others = self.items(1, 1.0, 2, 3, 5, "D(2)", True, pick(4, 4, "Box(2)", "'x'")), self.items(0, 1, 1.0, 2)
        source = pick("{}", "{}", "iter({})", "(it for it in {})").format(others)
        nested = self.items("{'a': [1]}", "(1, [2])", "(1, 2)", "Box([1])", self.money(), self.moment(), "{1}", "'a long string of text'")
        iterator = pick(f"cycle({source})", f"accumulate({numbers})", f"zip_longest({source}, {numbers})", f"compress({numbers}, {source})",
                        f"chain.from_iterable([{source}, {numbers}])", f"chain({source}, {numbers})", f"zip(*tee({source}))",
                        f"starmap(max, zip({source}, count()))", f"takewhile(bool, {source})", f"filterfalse(None, {source})",
                        f"map(lambda it: -it, {source})", f"filter(None, {source})", f"islice({source}, 1, None, 2)")
        return pick(f"heaped({numbers}, {pick(0, 2.0, 9)})", f"bisect.bisect_{pick('left', 'right')}({numbers}, 2{pick('', ', 1, 3', ', 0, 20')})",
                    f"copied({nested})", f"itemgetter({pick(0, -1, '0, 2', 'slice(2)')})({numbers})",
                    f"attrgetter({pick('item', 'item.year', 'absent')!r})(Box(date(2026, 1, 1)))", f"drained({iterator})", f"drained({iterator})",
                    f"[(key, {pick('list(it)', 'next(it)', 0)}) for key, it in groupby(zip({source}, count()), itemgetter(0))]",
                    f"[(key, {pick('list(it)', 'next(it)', 0)}) for key, it in groupby({source}{pick('', ', bool')})]")


if __name__ == "__main__":
    writer = Writer(int(sys.argv[1]))
    kinds = [writer.dates, writer.dates, writer.decimals, writer.patterns, writer.tables, writer.containers]
    count = int(sys.argv[2]) if len(sys.argv) > 2 else 60
    print(HEAD, *[f"show(lambda: {writer.rng.choice(kinds)()})" for _ in range(count)], sep="\n")
