names = {"base": 2}
exec("def scale(x):\n    global calls\n    calls = 1\n    return [x * base for _ in range(2)]\nclass Box:\n    size = base", names)
print(names["scale"](3), names["calls"], names["Box"].size, names["Box"].__module__)
own = {}
exec(compile("total = base + 1", "<sum>", "exec"), names, own)
print(own, "total" in names, eval(" own['total'] * 2"))


def inside(weight):
    return eval("weight + 1"), locals()


print(inside(1))
for text in "1 +", "unknown", "x = 1":
    try:
        eval(text, {})
    except (SyntaxError, NameError) as error:
        print(type(error).__name__)
exec("from keyword import *", names)
print(names["iskeyword"]("if"))
