"""`gc`. A program cannot observe the collector, so these do nothing."""


def collect(generation=2):
    return 0


def enable():
    pass


def isenabled():
    return False


disable = enable
