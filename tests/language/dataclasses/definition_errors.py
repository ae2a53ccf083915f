from dataclasses import dataclass


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def default_first():
    @dataclass
    class Bad:
        a: int = 1
        b: int


def mutable_default():
    @dataclass
    class Bad:
        items: list = []


attempt(lambda: default_first())
attempt(lambda: mutable_default())
