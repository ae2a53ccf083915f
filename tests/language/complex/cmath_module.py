import cmath

for name in "sqrt exp log log10 sin cos tan sinh cosh tanh asin acos atan asinh acosh atanh phase".split():
    print(name, [f"{getattr(cmath, name)(z):.12g}" for z in (0.5 + 0.75j, -4, complex(-2, -0.0), 3j)])
print(cmath.polar(1j), f"{cmath.rect(2, 1):.12g} {cmath.log(8, 2):.12g}", cmath.isclose(1j, 1j + 1e-12), cmath.isnan(cmath.nanj), cmath.isinf(1))
