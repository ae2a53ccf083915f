def outer():
    "Documented."

    def inner():
        pass

    return inner


class C:
    "A class."

    def method(self):
        pass


print(outer.__name__, outer.__doc__, outer().__doc__, (lambda: 0).__name__)
print(outer().__qualname__, C.method.__qualname__, C().method.__name__, C.__doc__)
print(__name__, len.__name__, type(outer).__name__, outer() is outer())
