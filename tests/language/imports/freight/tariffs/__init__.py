from ..rates import RATE
from .. import registry

registry.names.append(__name__)
