import math


class Level:
    def __floor__(self):
        return "floor"

    def __ceil__(self):
        return "ceil"

    def __trunc__(self):
        return "trunc"


class Four:
    def __float__(self):
        return 4.0


print(math.floor(Level()), math.ceil(Level()), math.trunc(Level()))
print(math.sqrt(Four()), math.floor(Four()))
