def collect(item, into=[]):
    into.append(item)
    return into


print(collect(1), collect(2), collect(3, []))
n = 1


def fixed(a=print("once"), b=n, *, c=print("keyword")):
    return a, b, c


n = 2
print(fixed(), fixed(0))


def make(k):
    return lambda x=k * 2, *, y=k: x + y


print(make(1)(), make(5)(), make(5)(y=0))
