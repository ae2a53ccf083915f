for bits in (30, 31, 32, 47, 48, 53, 60, 61, 62, 63, 64):
    n = 1 << bits
    print(n - 1, n + 1, -n - 1, -(-n), abs(-n))
    print((n - 1) + 1 == n, -n // -1, -n % -1, -n * -1)
    print((n - 1) * (n - 1), ~n, (n * n) // n)
    n -= 1
    n += 1
    print({n: "found"}[2**bits])
