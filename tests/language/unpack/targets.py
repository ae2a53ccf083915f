a, (b, [c, d]), e = 1, ("x", "yz"), None
print(a, b, c, d, e)
(only,) = {"k": 1}
[] = ()
first, *middle, last = range(5)
*empty, x = [1]
print(only, first, middle, last, empty, x)
for head, *tail in ["abc", (1,)]:
    print(head, tail)
