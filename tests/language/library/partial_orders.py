"""With NaNs or sets, the n best are whatever CPython's heap leaves, which is not what sorting gives."""

import heapq
from collections import Counter

nan = float("nan")
for items in ([1, nan, 3, 2, 5, 4], [nan, 4, 1, 7, nan, 2, 7.0], [{1}, {2}, {1, 2}, set(), {3}, {2, 3}], []):
    for n in (-1, 0, 1, 2, 3, 9):
        print(heapq.nlargest(n, items), heapq.nsmallest(n, items))
        print(heapq.nlargest(n, iter(items)), heapq.nsmallest(n, enumerate(items), key=lambda pair: pair[1]))
print(Counter(a=1, b=nan, c=3, d=2, e=5).most_common(2))
