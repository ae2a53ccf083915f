def note(value):
    print("evaluate", value)
    return value


class Shown:
    def __format__(self, spec):
        print("format", spec)
        return "S"


items = [1]
print(f"{note(1)}{Shown():{note('a')}b}{note(2)}")
print(f"{items} {items.append(2)} {items}")
