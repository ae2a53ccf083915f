import os.path
from . import sibling
from functools import reduce, singledispatch


def late():
    from math import *
