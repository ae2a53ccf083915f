def tag(name):
    print("evaluate", name)

    def apply(function):
        print("apply", name)
        return lambda *a, **k: f"<{name}>{function(*a, **k)}"

    return apply


tags = [tag("listed")]


@tag("outer")
@tags[0]
def text(a, b=""):
    return a + b


@lambda cls: cls.__name__
class Replaced:
    pass


print(text("x", b="y"), Replaced)
