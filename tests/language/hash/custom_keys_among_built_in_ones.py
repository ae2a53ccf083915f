from collections import OrderedDict


class Number:
    def __init__(self, value):
        self.value = value

    def __hash__(self):
        return hash(self.value)

    def __eq__(self, other):
        return self.value == getattr(other, "value", other)


table, members, state = OrderedDict(), set(), 1
for turn in range(600):
    state = state * 48271 % 2147483647
    number, action = state % 23, state // 23 % 6
    key = Number(number) if state // 1000 % 2 else number
    if action < 3:
        table[key] = turn
        members.add(key)
    elif action == 3:
        table.pop(key, None)
        members.discard(key)
    elif key in table:
        table.move_to_end(key, last=action == 4)
    assert (Number(number) in table) == (number in table) == (Number(number) in members)
print([(getattr(key, "value", key), type(key).__name__, turn) for key, turn in table.items()], len(members))
