class Cycle(Exception):
    pass


def order(needs):
    done = {}

    def visit(name, path):
        if name in path:
            raise Cycle(" -> ".join((*path, name)))
        if name not in done:
            for other in needs.get(name, ()):
                visit(other, path + (name,))
            done[name] = True

    for name in needs:
        visit(name, ())
    return list(done)


print(order({"app": ["net", "ui"], "ui": ["core"], "net": ["core", "tls"]}))
try:
    order({"a": "b", "b": "cd", "d": "a"})
except Cycle as error:
    print("cycle:", error)
