def g():
    print([1, (yield "a"), 3], {(yield "k"): (yield "v")}, f"{(yield 'f'):>3}")
    total = 10
    total += (yield "add") * 2
    print(max((yield "x"), *[(yield "y")], key=abs), total)


run = g()
try:
    asked = next(run)
    for n in range(99):
        print(asked)
        asked = run.send(n)
except StopIteration:
    print("end")
