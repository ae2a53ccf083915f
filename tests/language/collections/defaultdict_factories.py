from collections import defaultdict


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def tree():
    return defaultdict(tree)


def plain(node):
    return {key: plain(child) for key, child in node.items()}


root = tree()
root["a"]["b"]["c"]
root["a"]["d"]
ids = defaultdict(lambda: len(ids))
print(plain(root), [ids[c] for c in "abac"], "%(x)s" % ids)
failing = defaultdict(lambda: 1 / 0)
attempt(lambda: failing["k"])
attempt(lambda: len(failing))
ids.default_factory = None
attempt(lambda: ids["new"])
