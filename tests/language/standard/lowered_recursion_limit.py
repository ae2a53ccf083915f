import sys


def depth(count):
    return count and 1 + depth(count - 1)


sys.setrecursionlimit(60)
print(depth(30))
try:
    print(depth(100))
except RecursionError:
    print("too deep")
sys.setrecursionlimit(1000)
print(depth(100))
