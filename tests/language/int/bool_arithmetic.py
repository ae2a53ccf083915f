print(True + True, True * 2.5, -True, +False, ~True, abs(True))
print(True & False, True | False, True ^ True, True & 3, True << 2)
print(True / 2, True // True, True % 2, True**2, divmod(True, True))
print(isinstance(True, int), type(True).__name__, int(True), float(False))
print([10, 20][True], "ab" * True, sum([True, True]), max(True, 1), max(1, True))
print({1: "a", True: "b", 1.0: "c"})
print("%d %s" % (True, True), f"{True:d} {True} {True:5}")
flag = True
flag &= False
print(flag)
