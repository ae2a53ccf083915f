def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Equal:
    def __eq__(self, other):
        print("eq", type(other).__name__)
        return "yes" if other is not None else NotImplemented


class Unequal:
    def __ne__(self, other):
        return "ne"


e = Equal()
attempt(lambda: e == 1)
attempt(lambda: 1 == e)
attempt(lambda: e != 1)
attempt(lambda: e == None)
attempt(lambda: None != e)
attempt(lambda: Unequal() != 1)
attempt(lambda: Unequal() == 1)
attempt(lambda: {e})
attempt(lambda: {e: 1})
attempt(lambda: {(e,): 1})
