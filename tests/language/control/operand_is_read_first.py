def run():
    x = 1

    def bump():
        nonlocal x
        x += 10
        return x

    print(x + bump(), x)
    x += bump()
    y = 1
    print(x, y + (y := 5), [y, (y := 6), y])
    y += (y := 100)
    y = [y, y + 1][y > 0] and y
    print(y)


run()
