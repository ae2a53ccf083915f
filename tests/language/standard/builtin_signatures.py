import inspect


class Plain:
    pass


class Rows(list):
    pass


class Table(dict):
    pass


for each in (int, float, str, list, dict, object, ValueError, Plain, Rows, Table, len, divmod, isinstance, str.split, "a".split,
             str.strip, dict.__init__, dict.get, {}.get, dict.fromkeys, int.from_bytes, Plain.__init__, Plain().__init__, dict.update):
    try:
        print(inspect.signature(each))
    except ValueError:
        print("none")


def wrapper(*args, flag=1, **named):
    return args, flag, named


wrapper.__defaults__ = 1, 2
print(wrapper.__defaults__, wrapper(), wrapper(3, flag=4, more=5), inspect.signature(wrapper))
for kind in (str, int, list, dict):
    print([callable(getattr(kind, name, None)) for name in ("__sizeof__", "__class_getitem__", "__getnewargs__")])
