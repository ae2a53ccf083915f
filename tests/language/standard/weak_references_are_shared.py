import weakref


class Thing:
    def __call__(self):
        pass


class Reference(weakref.ref):
    pass


thing, other, members = Thing(), Thing(), {1}
for target in thing, Thing, members:
    for make in weakref.ref, weakref.proxy:
        first = make(target)
        print(first is make(target), first is not make(target), id(first) == id(make(target)), first is make(other))
print(weakref.ref(thing) is weakref.proxy(thing), weakref.ref(thing) is thing, Reference(thing) is Reference(thing))

first, second, third = weakref.ref(thing), weakref.ref(thing), weakref.ref(other)
before = id(first)
del thing, other
print(first(), first is second, second(), first is second, first == second, id(first) == before)
print(third(), first is third, first == third)
