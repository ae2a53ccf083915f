class Box:
    value = 7


box, items, n = Box(), [7], 7
n += 3
n -= 1
n *= 5
n //= 2
n %= 13
n **= 3
n <<= 2
n >>= 1
n &= 1022
n |= 1
n ^= 8
n /= 4
box.value **= 2
items[-1] <<= 70
items[:] += [1]
print(n, box.value, Box.value, items)
