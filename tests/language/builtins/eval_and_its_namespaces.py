# Code that `eval` or `exec` runs keeps the builtins that it began with, and only its functions ask a subclass for globals.


class Sevens(dict):
    def __missing__(self, name):
        return 7

    def __setitem__(self, name, value):
        print("stores", name)
        super().__setitem__(name, value)


print(eval("x", Sevens()), eval("(lambda: x)()", Sevens()), eval("[x for _ in 'a']", Sevens()))
for text in "x", "class A: x":
    try:
        exec(text, Sevens(), {})
    except NameError as error:
        print(error)
names = Sevens()
exec("def f():\n    global y\n    y = 1\nf()", names)
print(list(names))

for given in {"__builtins__": {"len": lambda it: 1}}, {}:
    length = eval("lambda: len('abc')", given)
    given["__builtins__"] = {"len": lambda it: 2}
    print(length())
    del given["__builtins__"]
    print(length())

own = {}
exec('"What it does."\nx = 1', {}, own)
print(own)

renewed = {}
for text in "def outer(): return lambda: len('ab')", "inner = outer()":
    renewed["__builtins__"] = {"len": len}
    exec(text, renewed)
print(renewed["inner"](), renewed["outer"]()())
