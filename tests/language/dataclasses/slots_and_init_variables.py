from dataclasses import KW_ONLY, InitVar, dataclass, field, fields, replace


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass(slots=True, frozen=True)
class Slotted:
    a: int
    b: int = field(default=2, init=False, metadata={"unit": "m"})


@dataclass
class Scaled:
    size: int
    scale: InitVar[int] = 2
    _: KW_ONLY
    tags: list = field(default_factory=lambda: print("factory") or [])

    def __post_init__(self, scale):
        self.size *= scale

    def __setattr__(self, name, value):
        print("set", name)
        super().__setattr__(name, value)


print(Slotted(1), Slotted.__slots__, {Slotted(1): 1}[Slotted(1)], fields(Slotted)[1].metadata["unit"])
print(Scaled(2), Scaled(2, 5, tags=[1]), Scaled.__match_args__, replace(Scaled(1), scale=10))
attempt(lambda: Scaled(1, 2, []))
attempt(lambda: replace(Slotted(1), b=1))
attempt(lambda: setattr(Slotted(1), "a", 1))
