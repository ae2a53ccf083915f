def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def spread():
    return *"ab", 1


print([*range(2), 5, *"xy"], (*[], *[1]), spread())
print(*[1, 2], *(3,), sep="-")
for n in *[1], *[2]:
    print(n)
attempt(lambda: [*1])
attempt(lambda: print(*None))
