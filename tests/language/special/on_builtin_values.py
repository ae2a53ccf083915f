def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


attempt(lambda: [1, 2].__len__())
attempt(lambda: "ab".__getitem__(1))
attempt(lambda: {1: 2}.__contains__(1))
attempt(lambda: (1).__add__(2))
attempt(lambda: (1).__add__(2.0))
attempt(lambda: (1).__eq__("a"))
attempt(lambda: [5].__iter__().__next__())
attempt(lambda: "a".__repr__())
attempt(lambda: max({"a": 1, "b": 2}, key={"a": 1, "b": 2}.__getitem__))
attempt(lambda: hasattr([], "__iter__"))
attempt(lambda: hasattr(1, "__len__"))
attempt(lambda: hasattr(len, "__call__"))
