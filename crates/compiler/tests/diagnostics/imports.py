import os.path
from . import sibling
from math import sqrt, no_such_function


def late():
    from math import *
