total = 1 + \
    2
items = [  # a comment inside brackets
        1,

  2,
]
if total: print("a"); print("b");
if total:
	if items:
		print("tabs")
# a comment at the margin

	print("still inside")
def f(a, b,): return (a
  + b)
class Empty: ...
größe = match = case = type = 3
print(f(1, 2,), größe, match, case, type, items)
