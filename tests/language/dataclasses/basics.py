from dataclasses import dataclass


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass
class Item:
    name: str
    count: int = 1
    unannotated = "not a field"

    def double(self):
        return self.count * 2


attempt(lambda: Item("a"))
attempt(lambda: Item(count=2, name="b").double())
attempt(lambda: Item("a") == Item("a", 1))
attempt(lambda: Item("a") != Item("b"))
attempt(lambda: Item("a") == ("a", 1))
attempt(lambda: Item())
attempt(lambda: Item("a", 1, 2))
attempt(lambda: Item("a", other=1))
attempt(lambda: Item("a") < Item("b"))
attempt(lambda: {Item("a")})
attempt(lambda: Item.count)
