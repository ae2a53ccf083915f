class C:
    def __init__(this, **named):
        this.named = named

    def __call__(self, /, *args, **named):
        return args, named


print(C(self=1, cls=2).named, C()(self=1))
print(dict(self=1, iterable=2), "{self}{format_string}".format(self=1, format_string=2))
d = {}
d.update(self=1, other=2)
print(d)
