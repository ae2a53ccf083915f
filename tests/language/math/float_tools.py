from math import copysign, fmod, frexp, inf, isclose, isfinite, isinf, isnan, ldexp, nan


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for x in (0.0, -6.5, inf, nan):
    print(isfinite(x), isinf(x), isnan(x), frexp(x), ldexp(x, 3))
print(copysign(2, -0.0), fmod(-7, 3), fmod(7, -3), frexp(5e-324))
print(
    isclose(0.1 + 0.2, 0.3),
    isclose(0, 1e-12),
    isclose(0, 1e-12, abs_tol=1e-9),
    isclose(100, 101, rel_tol=0.01),
    isclose(inf, inf),
)
attempt(lambda: ldexp(1, 5000))
