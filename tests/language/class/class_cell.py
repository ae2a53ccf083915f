class Base:
    def name(self):
        return "base"


class Child(Base):
    def name(self):
        def nested(me):
            return super().name()

        keep = lambda: self
        return super().name(), nested(self), (lambda: __class__)().__name__, keep() is self

    def in_comprehension(self):
        return [super().name() for _ in "a"]

    def without_arguments():
        return super()


def outside(self):
    return super()


print(Child().name())
for attempt in [Child().in_comprehension, Child.without_arguments, lambda: outside(1)]:
    try:
        attempt()
    except (TypeError, RuntimeError) as error:
        print(type(error).__name__)
