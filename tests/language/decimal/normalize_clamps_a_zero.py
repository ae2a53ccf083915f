from decimal import Context, Decimal

for text in "0E+2000000", "0E-2000000", "0E+999999", "0E+20", "0E-20", "100E-11":
    for context in Context(), Context(prec=3, Emax=9, Emin=-9):
        print(Decimal(text).normalize(context), [it.__name__ for it in context.flags if context.flags[it]])
