def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Money:
    def __init__(self, cents):
        self.cents = cents

    def __format__(self, spec):
        return "$" + format(self.cents / 100, spec or ".2f")

    def __str__(self):
        return "money"


class Wrong:
    def __format__(self, spec):
        return None


m = Money(123456)
print(f"{m} {m:,.1f} {m!s}", format(m), "{:>9.0f}|{m}".format(m, m=m), "%s" % m)
attempt(lambda: f"{Wrong()}")
