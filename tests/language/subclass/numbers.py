class Cents(int):
    def __str__(self):
        return f"{self // 100}.{self % 100:02}"

    def __add__(self, other):
        return Cents(int(self) + other)


class Ratio(float):
    pass


c = Cents(250)
print(c, repr(c), c + 5, 5 + c, -c, c * 2, c > 3, f"{c:d}", "abc"[Cents(1)], {250: "x"}[c], Cents("7"))
print(Ratio(0.5), Ratio("2") * 2, type(Ratio(1) + 1).__name__, isinstance(Ratio(), float))
