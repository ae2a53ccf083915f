import heapq
from dataclasses import dataclass, field


@dataclass(order=True)
class Event:
    minute: object
    note: str = field(compare=False)
    a_field_with_a_long_name: object = 0


class Loud:
    def __eq__(self, other):
        print("compared")
        return True


def attempt(use):
    try:
        print(use())
    except (AttributeError, TypeError) as error:
        print(type(error).__name__)


events = [Event(n * 37 % 11, str(n), n % 3) for n in range(150)]
print([it.note for it in sorted(events)], [it.note for it in sorted(events, reverse=True)][:20])
heapq.heapify(events)
print([heapq.heappop(events).note for _ in range(40)])
nan = float("nan")
print([it.note for it in sorted(Event(nan if n % 9 == 0 else n * 7 % 13, str(n)) for n in range(100))])
for one, other in (nan, nan), (nan, 1), ({1}, {2}), ({1}, {1, 2}), (1, 1.0), (1, "x"), (None, None), (Loud(), 1):
    left, right = Event(one, "a"), Event(other, "b")
    attempt(lambda: (left == right, left != right))
    attempt(lambda: (left < right, left <= right, left > right, left >= right))

early, late = Event(1, ""), Event(2, "")
Event.__lt__ = Event.__gt__
print(early < late, sorted([early, late])[0].minute)
Event.minute = property(lambda it: 0)
print(early == late)
del Event.minute, late.a_field_with_a_long_name
print(early <= late)
del Event.a_field_with_a_long_name
attempt(lambda: early <= late)
