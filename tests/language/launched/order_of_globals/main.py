"""`globals()` lists names in the order in which they were bound."""

globals()["rule_north"] = 1
rule_south = 2


def main():
    return [name for name in globals() if name.startswith("rule_")]


# CPython 3.11 gives: ["rule_north","rule_south"]
