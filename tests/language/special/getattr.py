class Proxy:
    def __init__(self, target):
        self.target = target

    def __getattr__(self, name):
        print("forward", name)
        return getattr(self.target, name)

    @property
    def broken(self):
        raise AttributeError("inside")


p = Proxy([])
p.append(1)
print(p.target, hasattr(p, "pop"), hasattr(p, "nope"), getattr(p, "broken", "default"))
