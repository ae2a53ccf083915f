class Record:
    kind = "class"

    def __init__(self, **fields):
        self.__dict__.update(fields)


r = Record(b=1, a=2)
r.c = 3
del r.b
r.__dict__["d"] = 4
print(r.__dict__, vars(r), r.d, r.__dict__ == Record(a=2, c=3, d=4).__dict__)
