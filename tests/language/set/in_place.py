s = alias = {1, 2}
s |= {3, 4}
s -= {1}
s &= {2, 3, 9}
s ^= {3, 5}
print(sorted(alias))
s.update([6], (7, 8))
s.difference_update([6])
s.intersection_update(range(8))
s.symmetric_difference_update([7, 1, 1])
print(sorted(alias))
s -= s
print(alias)
