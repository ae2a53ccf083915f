class Pages:
    def __iter__(self):
        self.rest = iter([1, 2, 3])
        return self

    def __next__(self):
        return next(self.rest)


first, *rest = Pages()
*all_but, last = Pages()
print(first, rest, all_but, last)
try:
    a, b, c, d, *rest = Pages()
except ValueError as error:
    print(error)
