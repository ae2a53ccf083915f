def attempt(function, *arguments, **keywords):
    try:
        return function(*arguments, **keywords)
    except Exception as error:
        return type(error).__name__


TEMPLATES = [
    "{}", "{0}{1}", "{}{0}", "{0}{}", "{", "}", "{{}}", "{a}", "{b}", "{a.real}", "{2[0]}", "{2[x]}", "{3[k]}",
    "{!r}", "{!}", "{!x}", "{!r:>5}", "{!rr}", "{:{}}", "{:{:{}}}", "{0.}", "{0[}", "{2[0]x}", "{2[]}", "{9}",
    "{0:}}", "{:{a}}{}", "{[0]}", "{a{}}", "{-1}", "{2[-1]}", "{0:{{}}}", "{0!", "{0:",
]
for template in TEMPLATES:
    print(template, attempt(template.format, "s", 4, [7], {"k": 1}, a=3), attempt(template.format_map, {"a": 2}))
