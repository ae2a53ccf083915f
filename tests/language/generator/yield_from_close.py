def nested(depth):
    try:
        if depth:
            yield from nested(depth - 1)
        else:
            yield "bottom"
    finally:
        print("leaving", depth)


g = nested(3)
print(next(g))
g.close()
g = nested(1)
next(g)
try:
    g.throw(GeneratorExit)
except GeneratorExit:
    print("GeneratorExit")
