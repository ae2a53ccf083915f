return 1
break
first, *middle, *last = range(3)


def twice(a, a):
    nonlocal missing
    print(end="", end="")
    return [(yield) for x in a], [x := 1 for x in a]


try:
    pass
except:
    pass
except ValueError:
    pass


def everything():
    from math import *
