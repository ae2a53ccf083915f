for text in ("", "abc", "ABC1", "Ab Cd", "12", " \t", "_x1", "1x", "é", "²", "½", "٣", "a\n"):
    print(repr(text))
    print(text.isalpha(), text.isalnum(), text.isspace(), text.isascii())
    print(text.isdigit(), text.isdecimal(), text.isnumeric())
    print(text.islower(), text.isupper(), text.istitle())
    print(text.isidentifier(), text.isprintable())
