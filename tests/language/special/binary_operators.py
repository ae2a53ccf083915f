class Probe:
    pass


for name in "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor divmod".split():
    for prefix in ("", "r"):
        setattr(Probe, f"__{prefix}{name}__", lambda self, other, label=prefix + name: label)
p = Probe()
for a, b in ((p, 1), (1, p), (p, p), (2.5, p), ([], p)):
    print(a + b, a - b, a * b, a @ b, a / b, a // b, a % b, a**b)
    print(a << b, a >> b, a & b, a | b, a ^ b, divmod(a, b), pow(a, b))
