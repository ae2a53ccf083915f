class Verdict:
    def __init__(self, value):
        self.value = value

    def __bool__(self):
        print("bool", self.value)
        return self.value


class Item:
    def __eq__(self, other):
        return Verdict(other == 1)

    def __contains__(self, other):
        return Verdict(True)


print(1 in [Item()], [Item()] == [2], Item() != 1, 5 not in Item())
if Item() == 1:
    print("taken")
