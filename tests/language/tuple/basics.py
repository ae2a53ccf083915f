def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


t = 1, 2, 1
print((), (1,), t, t + (4,), t * 2, t[::-1], t[5:], tuple("ab"), tuple())
print(t.count(1), t.index(1, 1), 2 in t, (1, 2) < t, () < (0,))
u = t
u += (9,)
print(t, u)
attempt(lambda: t.index(5))
attempt(lambda: t[3])
attempt(lambda: t + [1])
attempt(lambda: tuple(1))
attempt(lambda: {(1, [2]): 3})
