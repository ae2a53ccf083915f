def work():
    numbers = [i * 7919 % 100_003 for i in range(100_000)]
    pairs = [(n % 100, str(n)) for n in numbers]
    return sorted(numbers)[5], sorted(pairs)[5], sorted(pairs, key=lambda pair: pair[1])[5]


print([work() for _ in range(2)])
