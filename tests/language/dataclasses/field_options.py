from dataclasses import dataclass, field


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass
class Job:
    name: str
    tags: list = field(default_factory=list)
    secret: str = field(default="s", repr=False)
    tries: int = field(default=0, compare=False)
    size: int = field(init=False)

    def __post_init__(self):
        self.size = len(self.name)


a, b = Job("ab"), Job("ab", tries=5)
print(a, a == b, a.tags is b.tags, a == Job("ab", secret="x"), hasattr(Job, "tags"))
attempt(lambda: Job("a", size=1))
