from collections import OrderedDict

cache = OrderedDict((n, n) for n in range(12))
for step in range(40):
    key = step * 7 % 15
    if key in cache:
        cache.move_to_end(float(key), last=step % 3 == 0)
    else:
        cache[key] = cache.popitem(last=False)[0]
    print(next(iter(cache)), end=" ")
print(cache, list(reversed(cache)), [cache.get(key) for key in range(15)])
