import json


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in (
    "",
    "[1,]",
    '{"a":1,}',
    "{a:1}",
    "'a'",
    "01",
    "1.",
    "+1",
    ".5",
    "[1 2]",
    '"open',
    '"\n"',
    r'"\x"',
    r'"\u12"',
    "tru",
    "1 2",
    "None",
    "{1:2}",
):
    try:
        print("accepted", json.loads(text))
    except json.JSONDecodeError as error:
        print(repr(text), type(error).__name__, isinstance(error, ValueError))
attempt(lambda: json.loads(1))
