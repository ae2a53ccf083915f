def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class A:
    pass


class B(A):
    def __init__(self):
        self.y, self.x = 1, 2


b = B()
print(type(b) is B, b.__class__.__name__, B, type(B), type(None), type(1), B.__module__)
print(isinstance(b, (int, (str, A))), isinstance(B, A), isinstance(B, type), isinstance(len, object))
print(issubclass(B, B), issubclass(A, B), issubclass(bool, (str, int)), issubclass(B, object))
print(B.__bases__, B.__mro__)
attempt(lambda: isinstance(b, 1))
attempt(lambda: issubclass(b, A))
