def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Squares:
    def __getitem__(self, i):
        if i >= 4:
            raise IndexError
        return i * i


class Sized(Squares):
    def __len__(self):
        return 4


a, *rest = Squares()
print(a, rest, list(Squares()), 4 in Squares(), 5 in Squares(), sum(Squares()), list(reversed(Sized())))
attempt(lambda: reversed(Squares()))
