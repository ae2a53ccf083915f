def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def make(base, tag):
    class Tagged(base):
        def tags(self):
            return [tag] + super().tags()

    return Tagged


class Root(object):
    def tags(self):
        return []


kind = Root
for tag in "abc":
    kind = make(kind, tag)
print(kind().tags(), kind.__name__, make(Root, 1) is make(Root, 1))
attempt(lambda: make(bool, 1))
attempt(lambda: make(range, 1))
