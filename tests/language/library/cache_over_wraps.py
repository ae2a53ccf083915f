"""A cache around a decorated function calls that function, even if there is another cache inside it."""

import functools


def with_vat(function):
    @functools.wraps(function)
    def wrapper(kg):
        return function(kg) * 120 // 100

    return wrapper


@functools.cache
def net(kg):
    return kg * 10


gross = functools.cache(with_vat(net))


def main():
    return gross(10)


print(main())
