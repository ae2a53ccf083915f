import math


def work():
    position, velocity = [1.0, 0.0], [0.0, 1.0]
    for _ in range(700_000):
        x, y = position
        distance = math.sqrt(x * x + y * y)
        pull = -0.001 / (distance * distance * distance)
        velocity[0] += x * pull
        velocity[1] += y * pull
        position[0] = x + velocity[0] / 1000
        position[1] = y + velocity[1] / 1000
    return position


print(work())
