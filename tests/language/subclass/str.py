class Name(str):
    def shout(self):
        return self.upper() + "!"


n = Name("ada")
n.note = 1
print(n, repr(n), n.shout(), len(n), n[0], n == "ada", {"ada": 1}[n], f"{n:>5}", n.note)
print("-".join([n, n]), n in "canada", type(n + "").__name__, type(str(n)).__name__, int(Name("12")))
