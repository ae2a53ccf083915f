class Meddler:
    def __repr__(self):
        items.append(0)
        table["a"] = [len(items)]
        return "meddler"


items, table = [], {"a": 1, "b": Meddler()}
print("%s %r %s %s" % (items, Meddler(), items, Meddler()))
print("{} {!r} {!s} {}".format(items, Meddler(), items, Meddler()))
print("%(a)s %(b)s %(a)s" % table)
print("{a} {b} {a}".format_map(table))
print("{0[a]} {0[b]} {0[a]}".format(table))
