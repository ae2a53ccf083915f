from collections import deque


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


window = deque(range(5), maxlen=3)
print(window, window.maxlen, deque().maxlen, deque("ab", 0))
window.append(5)
window.appendleft(0)
print(window, window.copy())
for steps in (1, -2, 7, 0):
    window.rotate(steps)
    print(list(window))
attempt(lambda: window.insert(0, 1))
attempt(lambda: deque([], -1))
attempt(lambda: deque().rotate())
attempt(lambda: (window.clear(), bool(window)))
