import registry

FOUND = list(registry.HANDLERS)


@registry.register
def second():
    return "second"


class B(registry.Base):
    pass
