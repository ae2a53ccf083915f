def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def loud(n):
    print("call", n)
    return n % 2


mapped, kept = map(loud, [1, 2]), filter(loud, [2, 3, 4])
print("lazy", next(mapped), next(kept), list(mapped), list(mapped))
attempt(lambda: list(map(pow, [2, 3], [3, 2, 1])))
attempt(lambda: list(filter(None, [0, "", "a"])))
attempt(lambda: list(map(int, "12")))
attempt(lambda: map(len))
attempt(lambda: map(len, 1))
attempt(lambda: list(map(1, [1])))
attempt(lambda: list(map(list, map(reversed, ["ab"]))))
