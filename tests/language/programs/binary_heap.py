def push(heap, item):
    heap.append(item)
    i = len(heap) - 1
    while i and heap[i] < heap[parent := (i - 1) >> 1]:
        heap[i], heap[parent] = heap[parent], heap[i]
        i = parent


def pop(heap):
    heap[0], heap[-1] = heap[-1], heap[0]
    top, i = heap.pop(), 0
    while (child := 2 * i + 1) < len(heap):
        child += child + 1 < len(heap) and heap[child + 1] < heap[child]
        if heap[i] <= heap[child]:
            break
        heap[i], heap[child], i = heap[child], heap[i], child
    return top


heap = []
for n in range(16):
    push(heap, (n * 7 % 5, chr(97 + n)))
print([pop(heap) for _ in range(len(heap))])
