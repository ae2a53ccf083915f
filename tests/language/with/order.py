class Named:
    def __init__(self, name):
        print("make", name)
        self.name = name

    def __enter__(self):
        print("enter", self.name)
        return self.name, len(self.name)

    def __exit__(self, *details):
        print("exit", self.name, details)


slots = {}
with Named("a") as (name, size), Named(name * 2) as slots["b"], Named("c"):
    print(name, size, slots)
with (
    Named("d") as d,
    Named("e") as e,
):
    print(d, e)
