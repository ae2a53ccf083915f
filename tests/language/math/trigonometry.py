import math

for name in "sin cos tan asin acos atan sinh cosh tanh asinh atanh degrees radians".split():
    function = getattr(math, name)
    print(name, [round(function(x), 10) for x in (0, 0.5, -0.9)])
print(math.pi, math.e, math.tau, math.atan2(0.0, -1), math.atan2(-0.0, 1))
print(math.hypot(3, 4), math.hypot(), math.hypot(2, 3, 6), math.dist((0, 0), (5, 12)))
