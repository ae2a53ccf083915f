MODULUS = 1009


def forecast(state, turns):
    for turn in range(turns):
        state = (state * 48271 + 11) % 2147483647
        state ^= (state >> 7) + turn
    return state


def outgrows_a_word(number):
    for turn in range(3, 200, 3):
        number = number * 3 - turn
    return number, turn


def collatz(number):
    steps = 0
    while number != 1:
        number = 3 * number + 1 if number & 1 else number // 2
        steps += 1
    return steps


def weighted(weights, total=0):
    for at in range(len(weights) + 1):
        if at % 4 == 3:
            continue
        total = (weights[at] * at - total) % MODULUS
        if total == 777:
            break
    return total


def divides(start, stop, step):
    total = 0
    for number in range(start, stop, step):
        total += (1000 // number) << 1
    return total


print(forecast(1, 60), forecast(-5, 9), forecast(True, 3), outgrows_a_word(7), outgrows_a_word(0.5))
print(collatz(27), divides(9, 0, -1), divides(2**63 - 9, 2**63 - 1, 3))
for attempt in (
    lambda: weighted([5, -3, 8, 0, 2, 2.5, 7]),
    lambda: weighted(dict.fromkeys(range(9), 2**62)),
    lambda: weighted(b"pallets"),
    lambda: divides(-9, 9, 1),
):
    try:
        print(attempt())
    except (LookupError, ZeroDivisionError) as error:
        print(type(error).__name__)
print(weighted([0, 1, 389]))


def scaled(start, turns):
    kept = total = 0
    for turn in range(turns):
        start = start * 7 + 9223372036854775
        kept = turn * 3
        total = kept + 4
        total = (total * 5 if turn % 3 else total * -11) + 1 + 0 + 2
        total = (kept := total * 2) + 1
    return start, kept, total


def divided(number):
    total = 0
    for _ in range(40):
        total = (total * 31 + 7) % 1000003 + number % 97 + number // 10 % 2 + number % 9223372036854775807 // 4611686018427387905
        number = number // 3 * -1 + number // 1 % 1
    return total, number


for start in 0, -1, 1317624576693539400, -(2**63), 2**63 - 1:
    print([scaled(start, turns) for turns in (2, 5, 9)], divided(start))


def hashed(state, first, last):
    kept = other = 0
    for digit in range(first, last):
        state = (state * 31 + digit) % 1000000007
        other = (state * -1103515245 + 12345 + digit) % 2147483647
        kept = digit * 10
        other += (kept + other) % 97
        other = other * 3
        other = (other + other) % 4294967311
        other = (other * 4294967291 + 5) % 65521
    return state, kept, other


for start in 0, -1, 2**33, 2**58 + 5, 2**63 - 1:
    print([hashed(start, first, first + 30) for first in (-15, 2**33, 2**63 - 31)])
