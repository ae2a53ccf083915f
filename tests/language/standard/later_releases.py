# These modules' source comes from a later release of Python, which gives other answers.
from statistics import NormalDist
from urllib.parse import urljoin

print([urljoin("http://host/a/b?old#top", link) for link in ("#", "?", "c?", "c#", "?new", "#end", "../c?new#end")])
print(f"{NormalDist().cdf(-7):.3e}", NormalDist().cdf(-10))
