class Shape:
    def __init__(self, name):
        self.name = name
        self.times_it_was_measured = 0

    def measure(self):
        self.times_it_was_measured += 1
        return self.area()


class Rectangle(Shape):
    def __init__(self, width, height):
        super().__init__("rectangle")
        self.width = width
        self.height = height

    def area(self):
        return self.width * self.height


def work():
    total = 0
    for i in range(200_000):
        shape = Rectangle(i % 10, 3)
        for _ in range(8):
            total += shape.measure()
    return total


print(work())
