def show():
    print([name for name in globals() if name.startswith("rule_") or name in ("pi", "tau")])


def bind():
    global rule_h, rule_i
    rule_i = 1
    rule_h = 2


if not bind:
    rule_c = 0
rule_a = 1
rule_b = 2
rule_c = 3
show()
bind()
globals()["rule_d"] = 4
rule_e = 5
from math import *
rule_f = pi
show()
del rule_a, rule_h, globals()["rule_d"]
show()
rule_a = rule_b = 6
globals().update(rule_g=7, rule_h=8)
rule_g = 9
for _ in range(3):
    try:
        raise ValueError
    except ValueError as rule_error:
        show()
print({name: value for name, value in globals().items() if name.startswith("rule_")})
print(len(globals()) == len(set(globals())))
