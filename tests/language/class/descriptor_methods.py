# The built-in descriptors have the protocol's methods, so a program can wrap them.
class Base:
    @property
    def size(self):
        return self._size

    @size.setter
    def size(self, value):
        self._size = value

    @size.deleter
    def size(self):
        print("deleted")

    @classmethod
    def make(cls):
        return cls.__name__

    @staticmethod
    def helper():
        return "helped"

    @classmethod
    @property
    def title(cls):
        return cls.__name__.upper()

    def __getattr__(self, name):
        return "fallback"


class Derived(Base):
    pass


item = Derived()
print(Base.size.__set__(item, 3), Base.size.__get__(item), Base.size.__delete__(item))
print(Base.size.__get__(None, Base) is Base.size)
make, helper = Base.__dict__["make"], Base.__dict__["helper"]
print(make.__get__(None, Derived)(), make.__get__(item)(), helper.__get__(item)())
print(make.__name__, helper.__qualname__, helper.__wrapped__())
print(Base.title, Derived.title, item.title)

print(object.__getattribute__(item, "size"), item.missing)
try:
    object.__getattribute__(item, "missing")
except AttributeError:
    print("AttributeError")

proxy = super(Derived, item)
print(proxy.__thisclass__.__name__, proxy.__self__ is item, proxy.__self_class__.__name__)
