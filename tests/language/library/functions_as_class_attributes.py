"""A library function binds as a method only if CPython writes it in Python."""

import bisect, copy, dataclasses, functools, hashlib, heapq, itertools, json, math, operator, string

for module, names in [
    (bisect, "bisect bisect_left bisect_right insort insort_left insort_right"),
    (copy, "copy deepcopy"),
    (dataclasses, "asdict fields replace"),
    (functools, "cache cmp_to_key reduce wraps"),
    (hashlib, "new sha256"),
    (heapq, "heapify heappop heappush heappushpop heapreplace nlargest nsmallest"),
    (itertools, "accumulate chain islice pairwise tee"),
    (json, "dumps loads"),
    (math, "fsum prod sqrt"),
    (operator, "add itemgetter"),
    (string, "capwords"),
]:
    for name in names.split():
        function = getattr(module, name)
        holder = type("Holder", (), {"function": function})()
        print(name, holder.function is function)


class Queue:
    push, pop = heapq.heappush, heapq.heappop


items = []
Queue().push(items, 3)
print(Queue().pop(items))
print(heapq.heappush, type(bisect.bisect) is type(vars) is type(len), hasattr(functools.reduce, "__get__"))
print(copy.deepcopy(heapq.heappop) is heapq.heappop, operator.add.__qualname__)
