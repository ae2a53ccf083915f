import bisect
import heapq
import string


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


heap = [n * 7 % 11 for n in range(14)] + [3.0, 7.0]
heapq.heapify(heap)
print(heap, heapq.heappush(heap, 0.0), heapq.heappushpop(heap, 4), heapq.heapreplace(heap, 9))
print(heapq.nlargest(3, heap), heapq.nsmallest(2, heap, key=lambda n: -n), [heapq.heappop(heap) for _ in heap[:]])
attempt(lambda: heapq.heappop([]))
attempt(lambda: heapq.heappush((), 1))
row = [1, 2, 2, 3]
print(bisect.bisect(row, 2), bisect.bisect_left(row, 2), bisect.insort(row, 2.0), row, bisect.bisect(row, 4, key=lambda n: 2 * n))
print(repr(string.printable), string.hexdigits, string.capwords(" a bC "))
