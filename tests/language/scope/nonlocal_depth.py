def outer(count):
    def middle():
        def inner(step):
            nonlocal count
            count += step
            return count

        return inner

    return middle(), lambda: count


add, get = outer(10)
other_add, other_get = outer(0)
print(add(1), add(2), other_add(5), get(), other_get())
