import math

for x in (1, 2, 0.5, 1000, 10**400):
    print(*[f"{y:.12g}" for y in (math.log(x), math.log2(x), math.log10(x), math.log(x, 3))])
print(math.log2(1024), math.log10(1000), math.exp(0), math.sqrt(2), math.pow(2, 10))
print(f"{math.exp(1):.12f} {math.expm1(1e-9):.6e} {math.log1p(1e-9):.6e}")
