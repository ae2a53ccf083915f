"""Making a `Decimal` fixes the current context, so a later change to `DefaultContext` leaves it alone."""

import decimal

CENT = decimal.Decimal("0.01")
decimal.DefaultContext.rounding = decimal.ROUND_DOWN


def main():
    return str(decimal.Decimal("2.679").quantize(CENT))


print(main())
