def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Account:
    __rate = 2

    def __init__(self):
        self.__balance = 5

    def __double(self):
        return self.__balance * Account.__rate

    def total(self):
        return self.__double()


class Child(Account):
    def peek(self):
        return self.__balance


a = Child()
print(a.total(), a._Account__balance, hasattr(a, "__balance"))
attempt(lambda: a.peek())
