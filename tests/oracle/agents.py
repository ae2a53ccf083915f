#!/usr/bin/env python3
"""Writes a random agent of several files into a folder, with what it prints under CPython in main.out.

Under CPython a hop does nothing, a child runs at once, and nothing is copied. So these programs print only what is the
same whether or not a message is a copy.
"""

import argparse
import random
import subprocess
import sys
from pathlib import Path

import cpython
import twins

RUN_MAIN = """
import sys, types
sys.path[0] = sys.argv[1]
mailbox = []
def spawn(function, *args):
    value = function(*args)
    return types.SimpleNamespace(join=lambda: value)
waypoint = sys.modules["waypoint"] = types.ModuleType("waypoint")
vars(waypoint).update(spawn=spawn, agent=spawn, travel=lambda place: None, ref=lambda value: value, me=lambda: None,
                      send=lambda to, value: mailbox.append(value), receive=lambda: mailbox.pop(0))
import main
main.main()
"""

SHARED = """
import abc, collections, io, itertools, types
vat, RULES, TAX, PENDING, NUMBERS = 19, [], types.SimpleNamespace(rate=1), collections.deque(), itertools.count()
BUFFER, TEXT = bytearray(), io.StringIO()
class Rule(abc.ABC):
    names = []
    def __init_subclass__(cls):
        cls.names.append(cls.__name__)
"""
SHARED_IMPORTS = "import decimal, logging, random, sys, shared\n"
CHANGES = [
    "shared.vat = {n}", "shared.RULES.append({n})", "shared.TAX.rate += {n}", "shared.PENDING.append({n})", "next(shared.NUMBERS)",
    "shared.BUFFER.append({n})", "shared.TEXT.write('{n}')", "decimal.getcontext().prec = {n} + 3", "random.seed({n})",
    "decimal.getcontext().rounding = decimal.ROUND_DOWN", "logging.getLogger().setLevel({n})", "print('at', __name__)",
    "Rule{n} = type('Rule{n}', (shared.Rule,), {{}}); shared.RULES.append(Rule{n})", "shared.Rule.register(bytes)",
]
READS = [
    "shared.vat", "len(shared.RULES)", "shared.TAX.rate", "list(shared.PENDING)", "next(shared.NUMBERS)", "bytes(shared.BUFFER)",
    "shared.TEXT.getvalue()", "decimal.Decimal(2) / 3", "random.random()", "logging.getLogger().level", "list(shared.Rule.names)",
    "[it.__name__ for it in shared.Rule.__subclasses__()]", "issubclass(bytes, shared.Rule)",
    "sorted(name for name in sys.modules if name.startswith(('part', 'pack')))",
]


def imports(chance):
    """Modules that read and change shared state, and that are imported inside functions and branches, or never."""
    names = [chance.choice(["part", "pack.part"]) + str(n) for n in range(chance.randint(2, 7))]

    def change():
        return chance.choice(CHANGES).format(n=chance.randint(1, 9))

    def importing(candidates):
        name = chance.choice(candidates)
        test = chance.choice(["True", "False", "shared.vat > 5", "shared.vat < 6", "shared.RULES", "not shared.PENDING"])
        return [f"if {test}:", "    try:", f"        import {name}", f"        print({name}.VALUE)", "    except LookupError as error:",
                "        print(repr(error))"]

    files = {"shared.py": SHARED, "pack/__init__.py": ""}
    for index, name in enumerate(names):
        lines = [SHARED_IMPORTS, f"eval('shared.vat + {index}')" * chance.randint(0, 1), f"VALUE = {chance.choice(READS)}"]
        for _ in range(chance.randint(0, 3)):
            later = names[index + 1:]
            failure = ["if shared.vat == 19:", "    raise LookupError(__name__)"]
            lines += chance.choices([[change()], importing(later) if later else [], failure], [6, 4, 1])[0]
        is_plain = chance.random() < 0.2
        files[name.replace(".", "/") + ".py"] = f"VALUE = [n * n for n in range({index})]" if is_plain else "\n".join(lines)
    body = ["random.seed(0)"]
    for _ in range(chance.randint(4, 12)):
        body += chance.choice([[change()], importing(names), importing(names), ["travel('depot-1')"], [f"print({chance.choice(READS)})"]])
    body += [f"print({read})" for read in READS]
    unused = [f"def unused():\n    import {chance.choice(names)}\n"]
    files["main.py"] = "\n".join([SHARED_IMPORTS, "from waypoint import travel", *unused, "def main():", *["    " + it for it in body]])
    return files


MODEL = """
import collections, dataclasses, datetime, enum, functools, logging, zoneinfo
class Status(enum.Enum):
    OK, SHORT = 1, 2
    @classmethod
    def _missing_(cls, value):
        member = object.__new__(cls)
        member._name_, member._value_ = "OTHER", value
        return cls._value2member_map_.setdefault(value, member)
Handling = enum.Flag("Handling", "COLD FRAGILE HEAVY")
Level = enum.IntEnum("Level", "LOW HIGH")
Pair = collections.namedtuple("Pair", "left right")
@dataclasses.dataclass(frozen=True)
class Sku:
    code: object
class Short(Exception):
    class Badly(Exception):
        pass
class Box:
    def __init__(self, item):
        self.item, self.notes = item, []
    def fee(self):
        return FEE
class Pallet:
    def __hash__(self):
        return id(self)
class Summer(datetime.tzinfo):
    def utcoffset(self, when):
        return datetime.timedelta(hours=1 + (when.day > 28))
def price():
    return FEE
@functools.cache
def cached(number):
    return number
FEE, MISSING, BOLTS, BOXES, ZONE, LOG = 3, object(), Sku("bolts"), {"north": Box(0)}, Summer(), logging.getLogger("model")
REPORTS = [Box(n) for n in range(40)]
"""
# Each is one object, however often and wherever it is evaluated. Those of the second list are so only if there is one module.
SINGLETONS = [
    "m.Status.SHORT", "m.Status(7)", "m.Handling.COLD | m.Handling.HEAVY", "m.Handling(0)", "m.Level.HIGH", "m.Status", "m.Sku",
    "m.Pair", "m.Short.Badly", "m.Box", "m.ZONE", "m.LOG", "datetime.timezone.utc", "zoneinfo.ZoneInfo('Europe/Berlin')",
]
TOP_LEVEL_SINGLETONS = ["m.price", "m.cached", "m.Box.fee", "m.MISSING", "m.BOLTS", "m.BOXES['north']"]
# How to put a value into another, and how to get it out again.
WRAPPERS = [
    ("[{}]", "{}[0]"), ("({}, 1)", "{}[0]"), ("{{'key': {}}}", "{}['key']"), ("m.Box({})", "{}.item"), ("m.Pair(0, {})", "{}.right"),
    ("m.Short({})", "{}.args[0]"), ("(lambda it: lambda: it)({})", "{}()"), ("collections.deque([{}])", "{}[0]"),
    ("functools.partial(max, {})", "{}.args[0]"),
]
KEYS = ["{}", "({}, 1)", "m.Sku({})", "frozenset([{}])"]
ROUTES = [
    "spawn(make).join()", "spawn(lambda it: it, make()).join()", "spawn(lambda: spawn(make).join()).join()",
    "agent(lambda: travel('depot-2') or make()).join()", "server.echo(make())", "ref(Server()).call(make)", "posted(make)",
]
MESSAGES = """
import collections, datetime, functools, zoneinfo
from waypoint import agent, me, receive, ref, send, spawn, travel
class Server:
    def echo(self, value):
        return value
    def call(self, function):
        return function()
def posted(make):
    spawn(lambda to: send(to, make()), me())
    return receive()
"""


def messages(chance):
    """Values of every kind in results, calls and messages. Their classes are from a top level, a late module or a function."""
    home = chance.choice(["top level", "late", "late", "function"])
    singletons = SINGLETONS + (TOP_LEVEL_SINGLETONS if home != "function" else [])
    own = ["import model as m"] if home == "late" else []
    body = ["server = ref(Server())"]
    if home == "function":
        body += MODEL.splitlines()[1:] + ["import types", "m = types.SimpleNamespace(**locals())"]
        body.insert(0, "global datetime, zoneinfo, collections, functools")
    for number in range(chance.randint(5, 12)):
        value, setup = chance.choice(singletons), []
        match chance.choice(["same", "same", "key", "zone", "changed", "id", "raised", "method"]):
            case "same":
                check = f"{{}} is ({value})"
            case "key":
                value = chance.choice(KEYS).format(value)
                value, check = f"{{{value}: 1, 2: 3}}", f"{{}}.get({value})"
            case "zone":
                zone = chance.choice(["m.ZONE", "zoneinfo.ZoneInfo('Europe/Berlin')"])
                value, check = f"datetime.datetime(2026, 3, 29, 12, tzinfo={zone})", f"{{}} - datetime.datetime(2026, 3, 28, 12, tzinfo={zone})"
            case "changed":
                value = f"m.REPORTS[{number}]"
                setup = [chance.choice([f"{value}.notes.append(1)", f"{value}.item = m.Status.OK", f"{value}.item = [2]"])]
                check = "(lambda it: (it.item, it.notes, type(it) is m.Box))({})"
            case "id":
                value = "{" + chance.choice(KEYS).format("m.Pallet()") + f": 1 for _ in range({chance.choice([2, 20])})}}"
                check = "(lambda it: sum(it.get(key, 0) for key in it))({})"
            case "raised":
                value, check = "m.Short.Badly(1)", "isinstance({}, m.Short.Badly)"
            case "method":
                value, check = "m.Box(1)", "{}.fee()"
        getters = []
        for _ in range(chance.randint(0, 2)):
            put, get = chance.choice(WRAPPERS)
            value = put.format(value)
            getters.insert(0, get)
        got = "got"
        for get in getters:
            got = get.format(got)
        body += ["def make():", *["    " + it for it in own + setup], f"    return {value}", f"got = {chance.choice(ROUTES)}"]
        body += chance.choice([[], ["travel('depot-1')"]]) + (own if "m." in check else [])
        body += [f"print({number}, {check.format(got)})", "del got"]
    if home == "late":
        body = [line.replace("import model as m", "m = __import__('model')") if chance.random() < 0.2 else line for line in body]
        body.append("import model")
    head = MESSAGES + ("import model as m\n" if home == "top level" else "")
    return {"model.py": MODEL, "main.py": "\n".join([head, "def main():", *["    " + it for it in body]])}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    kinds = {"imports": imports, "messages": messages, **twins.KINDS}
    parser.add_argument("kind", choices=kinds)
    parser.add_argument("seed", type=int)
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    cpython.require_supported_version()
    for name, source in kinds[options.kind](random.Random(options.seed)).items():
        (options.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (options.folder / name).write_text(source + "\n")
    with open(options.folder / "main.out", "wb") as output:
        return subprocess.run([sys.executable, "-B", "-S", "-Xutf8", "-c", RUN_MAIN, options.folder], stdout=output).returncode


if __name__ == "__main__":
    sys.exit(main())
