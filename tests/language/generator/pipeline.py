def naturals(n):
    while True:
        yield n
        n += 1


def sieve(source):
    prime = next(source)
    yield prime
    yield from sieve(n for n in source if n % prime)


primes = sieve(naturals(2))
print([next(primes) for _ in range(8)])
for p in primes:
    break
print(p, next(primes))
