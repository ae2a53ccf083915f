"""`UserDict.get` asks `__missing__`, as it does in 3.11."""

from collections import UserDict


class Rates(UserDict):
    def __missing__(self, code):
        return 19


def main():
    return Rates().get("bolts")


print(main())
