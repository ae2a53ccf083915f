import copy
from decimal import Context, Decimal, Inexact, localcontext

context = Context(traps=[])
for change in (lambda it: it.__setitem__("Inexact", True), lambda it: it.update({ValueError: True}), lambda it: it.__delitem__(Inexact), copy.copy):
    try:
        change(context.traps)
    except Exception as error:
        print(type(error).__name__)
context.traps[Inexact] = 1
print(context.traps, context.traps.copy() == context.traps, copy.deepcopy(context))
with localcontext(context) as inner:
    inner.traps.update({Inexact: 0})
    print(Decimal(1) / 3, inner.flags[Inexact], inner.traps[Inexact], context.traps[Inexact])
