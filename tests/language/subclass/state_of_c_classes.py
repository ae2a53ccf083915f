import csv
import hashlib
import itertools
import operator
import re
import struct

for each in (itertools.count(), itertools.chain(), itertools.groupby([]), itertools.tee([])[0], operator.itemgetter(1), hashlib.md5(),
             struct.Struct("i"), csv.reader([]), re.compile("a"), re.match("a", "a")):
    print(hasattr(each, "__dict__"))


class Lines(itertools.chain):
    def __init__(self, *parts):
        self._source = len(parts)


class Numbers(itertools.count):
    def __new__(cls, depot):
        return super().__new__(cls, depot * 100)


lines = Lines([1], [2])
print(list(lines), vars(lines), next(Numbers(3)))


class Count(int):
    pass


count = Count(2)
try:
    count *= [1]
except TypeError as error:
    print(error)
print(count * [1])
