class Base(Exception):
    pass


class Coded(Base):
    def __init__(self, code, text="none"):
        super().__init__(f"{code}: {text}")
        self.code = code


class Silent(Base):
    def __init__(self, a, b=0):
        self.a = a


class Worded(KeyError):
    def __str__(self):
        return "worded"


for error in (Coded(4), Silent(1, 2), Silent(1, b=2), Worded("k")):
    try:
        raise error
    except (Base, LookupError) as caught:
        print(caught, repr(caught), caught.args, caught is error)
