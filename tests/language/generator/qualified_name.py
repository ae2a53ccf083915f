class Holder:
    def items(self):
        yield 1


print(Holder().items().__qualname__, (item for item in ()).__qualname__)
