import array
import collections
import copy
import datetime
import decimal
import functools
import io
import itertools
import json
import pickle
import random
import re
import weakref

day = datetime.date(2024, 1, 2)
for each in (decimal.Decimal(1), decimal.Context(), day, datetime.datetime(2024, 1, 2), datetime.time(), datetime.timedelta(1), datetime.timezone.utc,
             day.isocalendar(), collections.deque(), collections.OrderedDict(), collections.defaultdict(int), re.compile("a"), re.match("a", "a"),
             array.array("i"), functools.partial(len), io.StringIO(), io.BytesIO(), itertools.count(), random.Random(1), int | str):
    print(type(each).__name__, hasattr(each, "__slots__"), hasattr(each, "__iter__"))
print(hasattr(day.isocalendar(), "__dict__"), collections.namedtuple("Pair", "a b").__slots__)
try:
    iter(re.match("a", "a"))
except TypeError:
    print("A match is not iterable.")


class Line:
    __slots__ = ("sku", "price", "due")

    def __init__(self):
        self.sku, self.price, self.due = "bolt", decimal.Decimal("1.50"), day


def fields(value):
    return {name: getattr(value, name) for name in value.__slots__} if hasattr(value, "__slots__") else str(value)


print(json.dumps(Line(), default=fields))


class Queue(collections.deque):
    __slots__ = ("depot",)


class Due(datetime.date):
    pass


queue, due = Queue([1]), Due(2024, 1, 2)
queue.depot = due.depot = "north"
print(Queue.__slots__, copy.deepcopy(queue).depot, pickle.loads(pickle.dumps(queue)).depot, vars(due), weakref.ref(due)() is due)
for each in (day, queue, decimal.Decimal(1)):
    try:
        each.other = 1
    except AttributeError:
        print("It takes no other attribute.")
try:
    weakref.ref(day)
except TypeError:
    print("It takes no weak reference.")
