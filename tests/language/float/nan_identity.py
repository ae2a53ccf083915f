import math


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


one, other = float("nan"), float("nan")
print([one] == [one], [one] == [other], one in [one], one in [other], (1, one) == (1, other))
print(len({one, one, other, math.nan, math.nan}), {one: 1}.get(one), {one: 1}.get(other), [one, other].index(other))
made = math.inf - math.inf
print([made] == [made], [made] == [math.inf - math.inf], [float(one)] == [one], [-one] == [-one], [one + 1] == [one])
print(one, -one, f"{one:5.1f}", "%f" % one, bool(one), one == one, one < 1, math.isnan(one), math.copysign(1, -one))
print(type(one), one.is_integer(), one.hex(), round(one, 2), sum([1.0, one]), max(one, 1), isinstance(one, float))
attempt(lambda: int(one))
