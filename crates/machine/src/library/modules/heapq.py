"""Binary heaps. A program can see the list, so items must end up just where CPython puts them."""


def _list(heap):
    if type(heap) is list:
        return heap
    if not isinstance(heap, list):
        raise TypeError(f"the heap must be a list, not {type(heap).__name__}")
    return _plain(heap)


def _rise(heap, index, top):
    item = heap[index]
    while index > top:
        parent = (index - 1) >> 1
        above = heap[parent]
        if not item < above:
            return
        heap[parent] = item
        heap[index] = above
        index = parent


def _settle(heap, top):
    """Bottom-up: the item sinks all the way along the smaller children, and then rises to its place."""
    length = len(heap)
    item = heap[top]
    index = top
    while (child := 2 * index + 1) < length:
        if child + 1 < length and not heap[child] < heap[child + 1]:
            child += 1
        heap[index] = heap[child]
        heap[child] = item
        index = child
    _rise(heap, index, top)


def heappush(heap, item, /):
    heap = _list(heap)
    heap.append(item)
    _rise(heap, len(heap) - 1, 0)


def heappop(heap, /):
    heap = _list(heap)
    last = heap.pop()
    return heapreplace(heap, last) if heap else last


def heapreplace(heap, item, /):
    heap = _list(heap)
    smallest = heap[0]
    heap[0] = item
    _settle(heap, 0)
    return smallest


def heappushpop(heap, item, /):
    heap = _list(heap)
    return heapreplace(heap, item) if heap and heap[0] < item else item


def heapify(heap, /):
    heap = _list(heap)
    for top in range(len(heap) // 2 - 1, -1, -1):
        _settle(heap, top)


class _Reversed:
    """Makes a heap keep its largest item first."""

    def __init__(self, item):
        self.item = item

    def __lt__(self, other):
        return other.item < self.item


def _select(n, iterable, key, largest):
    """Makes the same comparisons as CPython. With a partial order, as among NaNs or sets, sorting gives another answer."""
    if n == 1:
        absent = object()
        best = (max if largest else min)(iter(iterable), default=absent, key=key)
        return [] if best is absent else [best]
    try:
        size = len(iterable)
    except (TypeError, AttributeError):
        pass
    else:
        if n >= size:
            return sorted(iterable, key=key, reverse=largest)[:n]
    items, step = iter(iterable), -1 if largest else 1
    kept = [(item if key is None else key(item), step * index, item) for index, item in zip(range(n), items)]
    if not kept:
        return []
    heap = kept if largest else [_Reversed(entry) for entry in kept]
    heapify(heap)
    worst, order = (heap[0] if largest else heap[0].item)[0], step * n
    for item in items:
        rank = item if key is None else key(item)
        if worst < rank if largest else rank < worst:
            entry = (rank, order, item)
            heapreplace(heap, entry if largest else _Reversed(entry))
            worst, order = (heap[0] if largest else heap[0].item)[0], order + step
    kept = heap if largest else [each.item for each in heap]
    kept.sort(reverse=largest)
    return [item for _, _, item in kept]


def nsmallest(n, iterable, key=None):
    return _select(n, iterable, key, False)


def nlargest(n, iterable, key=None):
    return _select(n, iterable, key, True)
