class Faulty:
    def __init__(self, where):
        self.where = where

    def __enter__(self):
        if self.where == "enter":
            raise KeyError("enter")

    def __exit__(self, kind, error, trace):
        print("exit", self.where, kind)
        if self.where == "exit":
            raise IndexError("exit")


for where in ("enter", "exit"):
    try:
        with Faulty("outer"), Faulty(where):
            raise ValueError("body")
    except LookupError as error:
        print(repr(error), repr(error.__context__))
try:
    with Faulty("target") as (a, b):
        print("not reached")
except TypeError:
    print("TypeError")
