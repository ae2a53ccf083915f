# Where `<` is no order, the outcome depends on every pair that is compared, at any length.


class Fickle:
    def __init__(self, value, asked):
        self.value = value
        self.asked = asked

    def __lt__(self, other):
        self.asked.append(self.value - other.value)
        return (self.value <= other.value) != (len(self.asked) % 41 == 0)


def digest(numbers):
    return sum(place * number for place, number in enumerate(numbers) if number == number)


for count in 64, 130:
    scattered = [number * 37 % 101 for number in range(count)]
    runs = sorted(scattered[:50]) + scattered[50:60] + sorted(scattered[60:], reverse=True)
    for values, reverse in (scattered, False), (runs, False), (runs, True):
        asked = []
        items = sorted((Fickle(value, asked) for value in values), reverse=reverse)
        print(len(asked), digest(asked), digest(item.value for item in items))
    print(digest(sorted(float("nan") if value % 7 == 3 else value for value in scattered)))
    print(digest(map(sum, sorted({value % 11, value % 5} for value in scattered))))
