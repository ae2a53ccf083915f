from functools import cache, lru_cache


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@cache
def fibonacci(n):
    return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)


@lru_cache(maxsize=2)
def loud(*args, **keywords):
    print("computing", args, keywords)


class Shape:
    @lru_cache
    def double(self, n):
        return [n, n]


print(fibonacci(40), fibonacci.cache_info(), fibonacci.__name__)
for argument in 1, 2, 1, 3, 2, 1.0, 1, []:
    attempt(lambda: loud(argument))
loud(a=1), loud(a=1)
print(loud.cache_info(), loud.cache_clear(), loud.cache_info(), loud.cache_parameters())
shape = Shape()
print(shape.double(1) is shape.double(1), shape.double.cache_info())
