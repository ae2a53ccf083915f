"""`_heapq`."""


def _list(heap):
    if type(heap) is list:
        return heap
    if not isinstance(heap, list):
        raise TypeError(f"the heap must be a list, not {type(heap).__name__}")
    return _plain(heap)


def _is_less(heap, one, other):
    length = len(heap)
    is_less = True if heap[one] < heap[other] else False
    if len(heap) != length:
        raise RuntimeError("list changed size during iteration")
    return is_less


def _rise(heap, index, top):
    while index > top and _is_less(heap, index, parent := (index - 1) >> 1):
        heap[parent], heap[index], index = heap[index], heap[parent], parent


def _settle(heap, top):
    """Bottom-up: the item sinks all the way along the smaller children, and then rises to its place."""
    length = len(heap)
    index = top
    while (child := 2 * index + 1) < length:
        if child + 1 < length and not _is_less(heap, child, child + 1):
            child += 1
        heap[child], heap[index], index = heap[index], heap[child], child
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
