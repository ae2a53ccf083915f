def check(number):
    if number % 3 == 0:
        raise ValueError("a multiple of three")
    return number


def work():
    total, empty = 0, {}
    for i in range(700_000):
        try:
            total += check(i)
            total += empty[i]
        except ValueError:
            total += 1
        except KeyError:
            total += 2
    return total


print(work())
