class Overdrawn(Exception):
    pass


class Ledger:
    def __init__(self, **balances):
        self.balances = balances

    def __enter__(self):
        self.saved = dict(self.balances)
        return self

    def __exit__(self, kind, error, trace):
        if kind:
            self.balances = self.saved
        print("committed" if kind is None else f"undone: {error!r}")
        return isinstance(error, (Overdrawn, KeyError))

    def transfer(self, source, target, cents):
        self.balances[source] -= cents
        self.balances[target] += cents
        if self.balances[source] < 0:
            raise Overdrawn(source)


ledger = Ledger(ann=500_000, bob=250)
for batch in ([("ann", "bob", 1999)], [("ann", "bob", 1), ("bob", "ann", 9000)], [("ann", "eve", 1)]):
    with ledger:
        for entry in batch:
            ledger.transfer(*entry)
for name, cents in ledger.balances.items():
    print(f"{name:.<8}{cents / 100:>10,.2f}")
