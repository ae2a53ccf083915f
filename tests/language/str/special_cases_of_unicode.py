for text in ["ǆǅǄ", "ŉ", "ßﬁ", "ᾳᾲᾷ", "ΑΣ ΑΣ'Α Σ", "İı", "ა", "ꭰᏸ", "²五½", "\U0001e030", "a\u200d"]:
    print(ascii([text.lower(), text.upper(), text.title(), text.casefold(), text.swapcase()]))
    print(text.isalpha(), text.isdigit(), text.isnumeric(), text.isprintable(), text.isidentifier())
