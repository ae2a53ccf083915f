class Loud(list):
    def __iter__(self):
        print("iter")
        return super().__iter__()

    def __getitem__(self, index):
        print("item", index)
        return super().__getitem__(index)


for subject in Loud([1]), Loud([1, 2]), Loud([1, 2, 3]), Loud([4, 5, 6, [7, 8]]), Loud([9, 9, 9]):
    match subject:
        case [_]:
            print("one")
        case [a, b]:
            print(a, b)
        case [1, *_, last]:
            print(last)
        case [first, _, *_, [7, inner]]:
            print(first, inner)
        case [_, *rest]:
            print(rest)
