from decimal import Decimal, FloatOperation, localcontext

HALF = Decimal("0.5")
for look_up in (
    lambda: 0.5 in {HALF},
    lambda: 0.25 in {HALF},
    lambda: 2 in {Decimal(2)},
    lambda: {2.0: "two"}[Decimal(2)],
    lambda: {(HALF, 1): "pair"}.get((0.5, 1)),
    lambda: {HALF: 1, 0.5: 2},
    lambda: {HALF, 0.5},
    lambda: set([HALF, 0.5]),
    lambda: {HALF: 1}.pop(0.5),
    lambda: {HALF} & {0.5},
):
    with localcontext() as context:
        print(look_up(), context.flags[FloatOperation])
