import random

draws = random.Random(2**70 + 5)
print(draws.random(), draws.getrandbits(70), draws.randrange(1000), draws.sample(range(50), 3))
random.seed(7)
state = random.getstate()
print(random.choice("abcdef"), random.getrandbits(32 * 700) % 1000, random.uniform(1, 2))
