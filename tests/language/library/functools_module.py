import operator
from functools import cmp_to_key, partial, reduce, total_ordering, wraps


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def logged(function):
    @wraps(function)
    def wrapper(*args):
        return function(*args)

    return wrapper


@logged
def double(n):
    "Twice."
    return 2 * n


print(double(2), double.__name__, double.__doc__, double.__wrapped__(1))
print(reduce(operator.mul, range(1, 6)), reduce(operator.add, [], 0), partial(int, base=2)("11"), partial(partial(max, 1), 2))
print(sorted("bca", key=cmp_to_key(lambda a, b: ord(b) - ord(a))), operator.itemgetter(1, 0)("ab"), operator.neg)
print(operator.attrgetter("start")(range(1, 2)), operator.methodcaller("split", ",")("a,b"))
attempt(lambda: reduce(max, []))
for root in "__lt__", "__le__", "__gt__", "__ge__":

    class Rank:
        def __init__(self, n):
            self.n = n

        def __eq__(self, other):
            return self.n == other.n

    setattr(Rank, root, lambda self, other: getattr(self.n, root)(other.n))
    total_ordering(Rank)
    print([(a < b, a <= b, a > b, a >= b) for a in [Rank(1)] for b in map(Rank, range(3))])
