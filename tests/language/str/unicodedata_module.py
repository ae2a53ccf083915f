import unicodedata

for character in "aÉ٣ \u0301½\n\U0001e030":
    print(unicodedata.category(character), unicodedata.combining(character), unicodedata.name(character, None), unicodedata.decimal(character, -1))
for form in "NFC", "NFD", "NFKC", "NFKD":
    print(ascii(unicodedata.normalize(form, "Cafe\u0301 ﬁ½ Å한\U0001e030")), unicodedata.is_normalized(form, "é"))
print(unicodedata.lookup("euro sign"), unicodedata.name("中"), unicodedata.name("한"), unicodedata.numeric("7"), unicodedata.east_asian_width("a"))
