from functools import cache, singledispatchmethod


class Price:
    @singledispatchmethod
    @classmethod
    def parse(cls, value):
        return "other"

    @parse.register
    @classmethod
    def _(cls, value: int):
        return f"{cls.__name__} in cents"

    @staticmethod
    def double(value):
        return 2 * value


print(Price.parse(1), Price().parse("a"), Price.parse.__name__)
print(cache(vars(Price)["double"])(2))
