from . import registry

RATE = 3
registry.names.append(__name__)
