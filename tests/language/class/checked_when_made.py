for bases, namespace in [((), {"__slots__": ["9"]}), ((), {"__slots__": ["a"], "a": 1}), ((int,), {"__slots__": "a"})]:
    try:
        type("Bad", bases, namespace)
    except (TypeError, ValueError) as error:
        print(type(error).__name__)


class Measured(float):
    def __init__(self, value, unit):
        self.unit = unit


class Owned(list):
    def __new__(cls, items, owner):
        return super().__new__(cls)


print(Measured(1.5, unit="kg"), Measured(2, unit="m").unit, Owned("ab", owner="me"))
