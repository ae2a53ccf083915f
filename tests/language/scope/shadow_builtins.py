def measure():
    return len("abc")


print(measure())
len = lambda value: "shadowed"
print(measure())
del len
print(measure())


def local(range, str=repr):
    return [str(n) for n in range(2)]


print(local(lambda n: "ab"))
try:
    del len
except NameError:
    print("NameError")
