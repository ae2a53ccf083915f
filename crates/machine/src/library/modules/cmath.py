"""`cmath`. The formulas are those of Kahan's "Branch Cuts for Complex Elementary Functions", as in CPython."""

import math as _math
from math import e, inf, nan, pi, tau

infj, nanj = complex(0, inf), complex(0, nan)

# Outside these bounds CPython scales its argument, or looks the result up in a table.
_LARGE, _SMALL, _LARGE_EXPONENT = 1e307, 1e-307, 708


def _parts(z):
    if isinstance(z, str):
        raise TypeError("must be real number, not str")
    # Unlike `complex`, these do not ask a subclass of `float` for its `__float__`.
    z = complex(float.__float__(z) if isinstance(z, float) and not _special(z, "__complex__") else z)
    return z.real, z.imag


def _moderate(z, real_bound=_LARGE):
    x, y = _parts(z)
    if not (abs(x) < real_bound and abs(y) < _LARGE) or 0 < max(abs(x), abs(y)) < _SMALL:
        _unsupported("a function of `cmath` at an infinity, a NaN or the limits of a float")
    return x, y


def _turned(function, z):
    """`function(iz) / i`"""
    x, y = _parts(z)
    result = function(complex(-y, x))
    return complex(result.imag, -result.real)


def isfinite(z, /):
    return all(map(_math.isfinite, _parts(z)))


def isinf(z, /):
    return any(map(_math.isinf, _parts(z)))


def isnan(z, /):
    return any(map(_math.isnan, _parts(z)))


def isclose(a, b, *, rel_tol=1e-09, abs_tol=0.0):
    a, b = complex(*_parts(a)), complex(*_parts(b))
    if rel_tol < 0.0 or abs_tol < 0.0:
        raise ValueError("tolerances must be non-negative")
    if a == b or isinf(a) or isinf(b):
        return a == b
    distance = abs(a - b)
    return distance <= rel_tol * abs(b) or distance <= rel_tol * abs(a) or distance <= abs_tol


def phase(z, /):
    x, y = _parts(z)
    return _math.atan2(y, x)


def polar(z, /):
    return abs(complex(*_parts(z))), phase(z)


def rect(r, phi, /):
    if not (_math.isfinite(r) and _math.isfinite(phi)):
        _moderate(inf)
    return complex(r * _math.cos(phi), r * _math.sin(phi))


def sqrt(z, /):
    x, y = _moderate(z)
    if x == 0 and y == 0:
        return complex(0.0, y)
    larger = 2 * _math.sqrt(abs(x) / 8 + abs(complex(abs(x) / 8, y / 8)))
    smaller = abs(y) / (2 * larger)
    return complex(larger, _math.copysign(smaller, y)) if x >= 0 else complex(smaller, _math.copysign(larger, y))


def exp(z, /):
    x, y = _moderate(z, _LARGE_EXPONENT)
    return rect(_math.exp(x), y)


def log(z, /, *base):
    if base:
        numerator, denominator = log(z), log(*base)
        if len(base) > 1 or not denominator:
            raise (TypeError("log expected at most 2 arguments") if len(base) > 1 else ValueError("math domain error"))
        return numerator / denominator
    x, y = _moderate(z)
    length = abs(complex(x, y))
    if 0.71 <= length <= 1.73:
        smaller, larger = sorted([abs(x), abs(y)])
        return complex(_math.log1p((larger - 1) * (larger + 1) + smaller * smaller) / 2, _math.atan2(y, x))
    return complex(_math.log(length), _math.atan2(y, x))


def log10(z, /):
    natural = log(z)
    return complex(natural.real / _math.log(10), natural.imag / _math.log(10))


def cosh(z, /):
    x, y = _moderate(z, _LARGE_EXPONENT)
    return complex(_math.cos(y) * _math.cosh(x), _math.sin(y) * _math.sinh(x))


def sinh(z, /):
    x, y = _moderate(z, _LARGE_EXPONENT)
    return complex(_math.cos(y) * _math.sinh(x), _math.sin(y) * _math.cosh(x))


def tanh(z, /):
    x, y = _moderate(z, _LARGE_EXPONENT)
    tanh_x, tan_y, sech_x = _math.tanh(x), _math.tan(y), 1 / _math.cosh(x)
    divisor = 1 + (tanh_x * tan_y) * (tanh_x * tan_y)
    return complex(tanh_x * (1 + tan_y * tan_y) / divisor, tan_y / divisor * sech_x * sech_x)


def cos(z, /):
    x, y = _parts(z)
    return cosh(complex(-y, x))


def sin(z, /):
    return _turned(sinh, z)


def tan(z, /):
    return _turned(tanh, z)


def acos(z, /):
    x, y = _moderate(z)
    a, b = sqrt(complex(1 - x, -y)), sqrt(complex(1 + x, y))
    return complex(2 * _math.atan2(a.real, b.real), _math.asinh(b.real * a.imag - b.imag * a.real))


def acosh(z, /):
    x, y = _moderate(z)
    a, b = sqrt(complex(x - 1, y)), sqrt(complex(x + 1, y))
    return complex(_math.asinh(a.real * b.real + a.imag * b.imag), 2 * _math.atan2(a.imag, b.real))


def asinh(z, /):
    x, y = _moderate(z)
    a, b = sqrt(complex(1 + y, -x)), sqrt(complex(1 - y, x))
    return complex(_math.asinh(a.real * b.imag - b.real * a.imag), _math.atan2(y, a.real * b.real - a.imag * b.imag))


def atanh(z, /):
    x, y = _moderate(z)
    if x < 0:
        return -atanh(complex(-x, -y))
    if x == 1 and y == 0:
        raise ValueError("math domain error")
    if max(x, abs(y)) > 1e153 or (x == 1 and abs(y) < 1e-153):
        _moderate(inf)
    real = _math.log1p(4 * x / ((1 - x) * (1 - x) + y * y)) / 4
    return complex(real, -_math.atan2(-2 * y, (1 - x) * (1 + x) - y * y) / 2)


def asin(z, /):
    return _turned(asinh, z)


def atan(z, /):
    return _turned(atanh, z)
