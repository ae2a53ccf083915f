from dataclasses import dataclass, field
from typing import ClassVar


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass
class Config:
    limit: ClassVar[int] = 10
    debug: bool = field(default=False, kw_only=True)
    name: str = "x"


@dataclass(kw_only=True)
class Options:
    a: int = 1
    b: int


attempt(lambda: Config("n", debug=True))
attempt(lambda: Config.limit)
attempt(lambda: Config("n", True))
attempt(lambda: Options(b=2))
attempt(lambda: Options(1, 2))
