class Traced:
    def __init__(self):
        self.x = 1

    def __getattribute__(self, name):
        print("read", name)
        return object.__getattribute__(self, name)

    def __getattr__(self, name):
        return "fallback"

    def __len__(self):
        return 0


t = Traced()
print(t.x, t.y, len(t))
