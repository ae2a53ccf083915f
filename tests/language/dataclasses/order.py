from dataclasses import dataclass, field


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


@dataclass(order=True)
class Task:
    priority: int
    name: str
    payload: dict = field(default=None, compare=False, repr=False)


tasks = [Task(2, "a"), Task(1, "z", {}), Task(1, "b")]
print(sorted(tasks), max(tasks), tasks[1] >= Task(1, "z"), tasks[1] > Task(1, "z"))
attempt(lambda: tasks[0] < (2, "a"))
