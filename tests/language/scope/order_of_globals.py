def rule_discount(price):
    return rule_rounding(price)


def rule_vat(price):
    pass


def rule_rounding(price):
    pass


print([name for name in globals() if name.startswith("rule_")])
