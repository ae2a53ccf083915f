from registry import Base, register


@register
def first():
    return "first"


class A(Base):
    pass
