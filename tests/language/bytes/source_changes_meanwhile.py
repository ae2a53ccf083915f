class Emptying:
    def __index__(self):
        source.clear()
        return 65


source = [Emptying(), 66]
print(bytes(source), b"x".__rmod__("%s"))
