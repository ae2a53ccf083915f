#!/usr/bin/env python3
"""Prints a random program of decimal arithmetic, which shows each result and the flags that it set."""

import random
import sys

HEADER = """\
from decimal import *
from decimal import Decimal as D
def show(operation):
    context = getcontext()
    context.clear_flags()
    try:
        result = operation()
    except (DecimalException, TypeError, ValueError, OverflowError) as error:
        result = error if isinstance(error, DecimalException) else type(error)
    print(repr(result), *sorted([flag.__name__ for flag, is_set in context.flags.items() if is_set]))"""
ROUNDINGS = [f"ROUND_{name}" for name in "DOWN UP HALF_UP HALF_EVEN HALF_DOWN CEILING FLOOR 05UP".split()]
SIGNALS = "InvalidOperation DivisionByZero Overflow Underflow Subnormal Inexact Rounded Clamped FloatOperation".split()
UNARY = ["-{}", "+{}", "abs({})", "str({})", "int({})", "float({})", "round({})", "round({}, 2)", "round({}, -1)", "hash({}.max(0))",
         "{}.normalize()", "{}.sqrt()", "{}.to_integral_exact()", "{}.to_eng_string()", "{}.ln()", "{}.next_plus()"]
# Powers are left out, because the C module does not always round them correctly.
BINARY = [f"{{}} {symbol} {{}}" for symbol in "+ - * / + - * / // % < <= == != >".split()] + ["divmod({}, {})"]
METHODS = ["{}.fma({}, 1)", "{}.remainder_near({})", "{}.min({})", "getcontext().divide({}, {})", "{}.quantize({})"]
SPECS = ["", "f", ".2f", ",.2f", "+.0f", ">14,.3f", "*^9f", "=+12.1f", "012.2f", " F", ".3e", ".4g", ".1%", "z.1f", "#f", "_f", ".02f"]


def program(rng, statements):
    def digits(count):
        return "".join(rng.choice(rng.choice(["0123456789", "059"])) for _ in range(count))

    def number():
        if rng.random() < 0.03:
            return f"D({rng.choice(['NaN', 'sNaN', 'Inf', '-Inf', '1_0', ' 1 ', '.', '+-1', '', '5.', '-.5'])!r})"
        whole, fraction = digits(rng.choice([1, 1, 1, 2, 4, 9, 20, 39])), digits(rng.choice([0, 0, 1, 2, 2, 4, 18]))
        exponent = rng.choice(["", "", "", "", f"E{rng.randint(-9, 9)}", f"e{rng.randint(-60, 60)}"])
        return f"D('{rng.choice(['', '', '-'])}{whole}{'.' if fraction else ''}{fraction}{exponent}')"

    def operand():
        return rng.choice([number()] * 8 + [f"({rng.randint(-20, 20)})", str(2**63)])

    def context():
        traps = rng.sample(SIGNALS, rng.randint(0, 5)) if rng.random() < 0.3 else SIGNALS[:3]
        limit = rng.choice([999999, 999999, 40, 9])
        return (f"setcontext(Context({rng.choice([1, 3, 9, 28, 28, 28, 38, 60])}, {rng.choice(ROUNDINGS)}, {-limit}, {limit}, "
                f"clamp={int(rng.random() < 0.1)}, traps=[{', '.join(traps)}]))")

    expressions = [
        lambda: rng.choice(UNARY).format(number()),
        lambda: rng.choice(BINARY).format(number(), operand()),
        lambda: rng.choice(BINARY).format(operand(), number()),
        lambda: rng.choice(METHODS).format(number(), operand()),
        lambda: f"{number()}.quantize(D('0.01'), {rng.choice(ROUNDINGS + ['None'])})",
        lambda: f"format({number()}, {rng.choice(SPECS)!r})",
    ]
    lines = [context() if rng.random() < 0.05 else f"show(lambda: {rng.choice(expressions)()})" for _ in range(statements)]
    return "\n".join([HEADER] + lines)


if __name__ == "__main__":
    print(program(random.Random(int(sys.argv[1])), int(sys.argv[2]) if len(sys.argv) > 2 else 150))
