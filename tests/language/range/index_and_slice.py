def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


r = range(10, 30, 3)
print(r[0], r[-1], r[1:4], r[::-1], r[::2], r[5:2], r[-99:99])
print(13 in r, 14 in r, 13.0 in r, "a" in r, 31 in r, r.index(16), r.count(16))
print(range(0) == range(5, 2), range(0, 3, 5) == range(1), r == list(r))
print(10**17 in range(0, 10**18, 10), range(10**18)[-1])
attempt(lambda: r[7])
attempt(lambda: r.index(11))
