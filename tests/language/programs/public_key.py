def is_prime(n):
    odd, twos = n - 1, 0
    while not odd & 1:
        odd, twos = odd >> 1, twos + 1
    return all(
        pow(a, odd, n) == 1 or any(pow(a, odd << r, n) == n - 1 for r in range(twos)) for a in (2, 3, 5)
    )


def prime_after(n):
    return next(filter(is_prime, range(n | 1, 2 * n, 2)))


p, q = prime_after(2**64), prime_after(10**20)
private = pow(65537, -1, (p - 1) * (q - 1))
sealed = pow(int.from_bytes("hé there".encode(), "big"), 65537, p * q)
opened = pow(sealed, private, p * q)
print(p, q, f"{sealed:x}")
print(opened.to_bytes((opened.bit_length() + 7) // 8, "big").decode())
