def arccot(x, unit):
    total = term = unit // x
    n, sign = 3, -1
    while term:
        term //= x * x
        total += sign * (term // n)
        n, sign = n + 2, -sign
    return total


unit = 10**110
digits = str(4 * (4 * arccot(5, unit) - arccot(239, unit)))[1:101]
print("3." + " ".join(digits[i : i + 10] for i in range(0, 100, 10)))
