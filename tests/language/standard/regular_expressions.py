import re

CODE = re.compile(r"(?P<country>[A-Z]{2})-(\d+)(x)?")
found = CODE.search("ship é NL-204 now")
print(found, found.groups("-"), found.groupdict(), found.span(2), found.lastindex, found.expand(r"\2/\g<country>"))
print(CODE, CODE.fullmatch("NL-1y"), CODE.match("xNL-1", 1).pos, CODE.findall("NL-1 DE-2x"))
print(CODE.subn(lambda it: it[1].lower(), "NL-1 DE-2 BE-3", 2), re.sub("x*", "-", "abxd"), re.split(r"(,)\s*", "a, b,c"))
for pattern, text in [(r"(?i)straße\b", "STRAßE."), (r"(?<!\$)(a|ab)+?c(?=d)", "$ac ababcd"), (r"(\w)\1(?>x+)y*+", "éaaxxy"),
                      (rb"[^\s]{2,3}", b" abcd")]:
    print(re.search(pattern, text))
try:
    re.compile("(a")
except re.error as error:
    print(error, error.pos)
