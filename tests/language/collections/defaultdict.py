from collections import defaultdict


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


groups = defaultdict(list)
for word in "ant bee ape".split():
    groups[word[0]].append(word)
print(groups, groups.get("z"), "z" in groups, groups["z"], len(groups), groups.default_factory)
print(defaultdict(int, {"a": 1}, b=2), defaultdict(), groups == dict(groups), isinstance(groups, dict))
print(groups.copy()["new"], groups.pop("z"))
attempt(lambda: defaultdict()["k"])
attempt(lambda: defaultdict(1))
attempt(lambda: groups.pop("nope"))
