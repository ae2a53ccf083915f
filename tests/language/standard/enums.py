from enum import Enum, Flag, IntEnum, StrEnum, auto


class Mode(Enum):
    SEA = 1
    AIR = auto()


class Needs(Flag):
    COLD = auto()
    DRY = auto()


print(Mode(2), list(Mode), Mode["SEA"].value, {Mode.AIR: 1}[Mode.AIR], Needs.COLD | Needs.DRY, Needs.DRY in ~Needs.COLD)
Rank, Port = IntEnum("Rank", "LOW HIGH"), StrEnum("Port", "HULL")
print(Rank.HIGH + 1, f"{Rank.LOW} {Port.HULL}", repr(Rank.LOW), Rank.__module__)
for attempt in lambda: Mode(3), lambda: 1 in Mode:
    try:
        attempt()
    except (TypeError, ValueError) as error:
        print(type(error).__name__)
