top = 2**63
for n in range(top - 2, top + 2):
    print(n)
for n in range(-top + 1, -top - 2, -1):
    print(n)
print(list(range(top - 3, top - 1, 5)))
print(list(range(0, 10**30, 4 * 10**29)))
print(list(range(2**31 - 1, 2**31 + 1)))
