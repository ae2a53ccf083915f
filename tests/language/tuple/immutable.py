t = ([1], 2)
try:
    t[0] += [5]
except TypeError:
    print("not assigned, but extended", t)
try:
    del t[1]
except TypeError:
    print("not deleted")
try:
    "abc"[0] = "x"
except TypeError:
    print("nor a string")
