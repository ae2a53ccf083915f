import decimal
from decimal import Context, Decimal


def outcome(function, *args, **keywords):
    try:
        return repr(function(*args, **keywords))[:40]
    except Exception as error:
        return type(error).__name__


LARGE = [10**18 - 1, 10**18, 2 * 10**18, 2**63 - 1, 2**63, 2**63 + 1]
for number in LARGE + [-it for it in LARGE]:
    print(number)
    for name in "prec", "Emin", "Emax", "capitals", "clamp":
        print(" ", name, outcome(setattr, Context(), name, number), outcome(Context, **{name: number}))
    print(" ", outcome(round, Decimal("1.23"), number), outcome(Decimal(1).scaleb, number))
    for make in Decimal, Context().create_decimal:
        print(" ", outcome(make, (0, (1,), number)), outcome(make, (0, (), number)), outcome(make, f"1e{number}"))
for number in LARGE[1:]:
    print(outcome(format, Decimal("1.5"), f"={number}.1"), outcome(format, Decimal("1.5"), f".{number}"))
for table in ["x"], [decimal.Inexact], {0: 1}, {}, 7:
    print(outcome(setattr, Context(), "flags", table), outcome(Context, traps=table))
