from array import array
from collections import deque


class Count(int):
    pass


class Own(deque):
    def __rmul__(self, count):
        return "own"


for right in deque([1]), array("i", [1]), Own():
    for count in 2, Count(2):
        print(count * right)
        try:
            count *= right
            print(count)
        except TypeError:
            print("TypeError")
