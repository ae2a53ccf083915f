class Probe:
    def __init__(self):
        self.log = []


def recorder(name):
    return lambda self, other: self.log.append(name) or self


for name in "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor".split():
    setattr(Probe, f"__i{name}__", recorder(name))
p = Probe()
p += 1
p -= 1
p *= 1
p @= 1
p /= 1
p //= 1
p %= 1
p **= 1
p <<= 1
p >>= 1
p &= 1
p |= 1
p ^= 1
print(p.log)
