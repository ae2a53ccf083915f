from collections import deque


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


ring, model, seed = deque(), [], 1
for turn in range(600):
    seed = seed * 48271 % 2147483647
    choice = seed % 7 if turn < 400 else 3 + seed % 4
    index = seed // 7 % (len(model) or 1)
    if choice == 0:
        ring.append(turn), model.append(turn)
    elif choice == 1:
        ring.appendleft(turn), model.insert(0, turn)
    elif choice == 2 or not model:
        ring.insert(index, turn), model.insert(index, turn)
    elif choice == 3:
        assert ring.pop() == model.pop()
    elif choice == 4:
        assert ring.popleft() == model.pop(0)
    elif choice == 5:
        ring.rotate(-index)
        model = model[index:] + model[:index]
    elif turn % 3 == 0:
        del ring[index], model[index]
    assert list(ring) == model and list(reversed(ring)) == model[::-1]
print(ring, deque("ab", 3) * 5, 2 * deque("a"), deque("ab") < deque("b"), deque("abab").index("a", 1))
ring = deque([1])
ring.append(ring)
print(ring, deque[int])
attempt(lambda: {ring})
attempt(lambda: setattr(ring, "maxlen", 1))
attempt(lambda: setattr(ring, "other", 1))
