from waypoint import agent, trvel, InDoubt

try:
    from waypoint import teleport
except ImportError:
    teleport = None
