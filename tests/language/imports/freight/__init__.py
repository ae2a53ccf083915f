print("freight", __name__, __package__)
from .rates import RATE

__all__ = ["RATE", "tariffs"]
