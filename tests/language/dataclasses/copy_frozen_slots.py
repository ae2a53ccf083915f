"""A dataclass that is frozen and has slots can be copied and pickled."""

import copy
import pickle
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Line:
    count: int


def main():
    return [copy.copy(Line(1)).count, copy.deepcopy([Line(2)])[0].count, pickle.loads(pickle.dumps(Line(3))).count]


print(main())
