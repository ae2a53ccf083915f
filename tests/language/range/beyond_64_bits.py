def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


big = 10**20
ranges = [range(big, big + 3), range(-big, big, big // 2), range(big, 0, -big // 3), range(0, 1, big), range(big, 0)]
for numbers in ranges + [range(2**63 - 3, 2**63 - 1), range(-2**63, -2**63 + 2)]:
    print(numbers, type(numbers) is range, len(numbers), bool(numbers), list(numbers), list(reversed(numbers)))
    print(numbers[::-1], numbers[1:big], numbers[::big], numbers.start, numbers.stop, numbers.step)
    print(big in numbers, 0.0 in numbers, "a" in numbers, numbers.count(big), numbers == range(1), range(0) != numbers)
    attempt(lambda: (numbers[0], numbers[-1], numbers.index(big)))
    attempt(lambda: numbers[big])
attempt(lambda: len(range(big)))
attempt(lambda: range(big, big, 0))
print(range(big)[-1], range(-2**63, 2**63 - 1)[-1], next(reversed(range(big))), range(big).index(big - 1))
