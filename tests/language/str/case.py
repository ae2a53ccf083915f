for text in ("hello wORLD", "they're 1st-rate", "ÉCOLE été", "straße", "ΟΔΟΣ ΣΟΣ", ""):
    print(text.upper())
    print(text.lower())
    print(text.title())
    print(text.capitalize())
    print(text.swapcase())
    print(text.casefold())
print(len("İ".lower()), "ß".capitalize())
