# What `eval` and `exec` see of their caller, and what they leave there.

import builtins
import collections
import types

G = 100


def attempt(work):
    try:
        print(work())
    except (SyntaxError, NameError, ImportError, TypeError, KeyError) as error:
        print(type(error).__name__)


def in_a_comprehension():
    G, named = 5, 6
    seen = [eval("G + n") for n in range(2)], [eval("G") + G for _ in "a"]
    nested = [[eval("G + b") for b in (a,)] for a in (1,)], {k: eval("named") for k in "a" if (lambda: named)}
    return seen, nested, [it for it in eval("[G]")], [sorted(set(locals()) - {".0"}) for n in "a"]


def kept_between_calls():
    exec("G = 9")
    first = eval("G"), eval("(H := 3)"), eval("H"), locals()["G"]
    locals()["added"] = 1
    return first, eval("added"), locals() is vars(), G


def real_variables_win():
    n = gone = 1
    exec("n = 2; m = 3")
    del gone
    [m for m in "a"]
    return n, eval("n"), eval("m"), "gone" in locals()


class Body:
    G = 7
    seen = eval("G"), [eval("G + n") for n in (1,)]


def global_of_a_function():
    outer, inner = {}, {}
    exec("x = 1\ny = 2\ndef f():\n    global x\n    x += 1\nf()", outer, inner)
    return outer["x"], sorted(inner)


for work in in_a_comprehension, kept_between_calls, kept_between_calls, real_variables_win, global_of_a_function:
    attempt(work)
print(Body.seen, [eval("G + n") for n in range(2)])

for text in " 1", "\t1 ", "\n1", "\n  1", "1\n", "1\n  ", "1\n  \n", "# a\n 1", " # a\n1", "1;", "\xa01", "1\x1c", "", b" 1", b"\xef\xbb\xbf1":
    attempt(lambda: (eval(text, {}), eval(compile(text, "rule", "eval"), {})))
    attempt(lambda: eval(text, {}))

names = {}
eval("1", names)
print(isinstance(names["__builtins__"], dict), names["__builtins__"]["len"] is len)
module = types.ModuleType("few")
module.len = 7
for given in {"len": 1}, collections.OrderedDict(len=2), collections.defaultdict(int), module, builtins, None:
    for text in "print(len)", "x = abs", "x = len", "import math", "class A: pass":
        if text[0] in "ic" and type(given) not in (dict, types.ModuleType):
            continue
        attempt(lambda: exec(text, {"__builtins__": given}))
attempt(lambda: eval("1", {}, 5))
