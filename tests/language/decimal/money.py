import decimal
from decimal import ROUND_HALF_UP, Decimal, getcontext, localcontext

CENT = Decimal("0.01")
lines = [(3, Decimal("19.99")), (12, Decimal("0.125")), (-1, Decimal("1250"))]
net = sum(count * price for count, price in lines)
tax = (net * Decimal("0.19")).quantize(CENT, rounding=ROUND_HALF_UP)
print(net, repr(tax), f"{net + tax:>12,.2f}", net / 7, abs(net) // 100, round(net, 1), max(price for _, price in lines))
print({Decimal("2.50"): "found"}[2.5], Decimal(0.1), Decimal("1e3").as_tuple(), Decimal(2).sqrt(), type(net))
print(getcontext())

with localcontext(prec=4) as context:
    context.traps[decimal.Inexact] = True
    print(Decimal(1) / 8)
    for operation in lambda: Decimal(1) / 3, lambda: Decimal("abc"), lambda: CENT / 0, lambda: CENT + 0.5:
        try:
            operation()
        except (decimal.DecimalException, TypeError) as error:
            print(type(error).__name__, error.args[0] if isinstance(error, decimal.DecimalException) else "")

with localcontext(prec=5000):
    print(len(str(Decimal(1) / 7 * 3)))
