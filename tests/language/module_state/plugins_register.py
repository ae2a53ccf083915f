"""Each top level sees what the earlier ones changed, even those that it does not import."""

from registry import HANDLERS, Base
import plugin_a
import plugin_b
import registry

print([handler() for handler in HANDLERS.values()], plugin_b.FOUND, registry.level)
print([kind.__name__ for kind in Base.kinds], Base.kinds[1] is plugin_a.A)
