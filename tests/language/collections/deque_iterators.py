from collections import deque


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


queue = deque([1, 2, 3])
for iterator in iter(queue), reversed(queue):
    print(type(iterator).__name__, hasattr(iterator, "send"), next(iterator), list(iterator))
for make in iter, reversed:
    iterator = make(queue)
    queue.append(4)
    attempt(lambda: next(iterator))
    attempt(lambda: next(iterator))
