def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def replaces_value():
    try:
        return 1
    finally:
        return 2


def swallows():
    try:
        raise ValueError
    finally:
        return "swallowed"


def value_is_fixed():
    x = 1
    try:
        return x
    finally:
        x = 2


def raises():
    try:
        return 1
    finally:
        raise KeyError


attempt(lambda: replaces_value())
attempt(lambda: swallows())
attempt(lambda: value_is_fixed())
attempt(lambda: raises())
