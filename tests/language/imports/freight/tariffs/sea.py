from . import RATE

SEA = RATE * 2
