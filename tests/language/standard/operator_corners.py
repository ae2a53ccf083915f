import bisect
import heapq
import re
from array import array
from collections import OrderedDict


class Agreeable(array):
    def __eq__(self, other):
        return "asked"


print(memoryview(b"\2") == Agreeable("b", [1]), Agreeable("b", [1]) == memoryview(b"\2"))

for arguments in ({0: 1}, 1), ({}, 1, 0, 0), ([1], 1, 0.0), ([1], 1, 2**70), ([1, 2], 1, True):
    try:
        print(bisect.bisect(*arguments), bisect.bisect_left(*arguments))
    except Exception as error:
        print(type(error).__name__)


class Growing(int):
    def __lt__(self, other):
        heap.append(9)
        return False


heap = [Growing(1)]
try:
    heapq.heappush(heap, Growing(2))
except RuntimeError as error:
    print(error)

ordered = OrderedDict()
ordered[1] = ordered.values()
print(ordered)

buffer = bytearray(b"sku 40")
found = re.search(rb"(\w+) (\d+)", buffer)
buffer[:] = b"lot"
print(found[0], found.groups())
