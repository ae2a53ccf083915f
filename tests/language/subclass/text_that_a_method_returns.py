# An instance of a subclass of `str` that `__str__`, `__repr__` or `__format__` returns is handed on as it is.

import io
import json
import string


class Safe(str):
    pass


class Kept(str):
    def __str__(self):
        return self


class Loud(str):
    def __format__(self, spec):
        return "loud " + spec


def with_method(name, text):
    return type("Cell", (), {name: lambda self, *_: text})()


class Sink:
    def write(self, text):
        self.first = getattr(self, "first", text)


def printed(value):
    print(value, file=(sink := Sink()))
    return sink.first


USES = {
    "str": str,
    "keyword": lambda it: str(object=it),
    "repr": lambda it: repr(it) if type(it).__repr__ is not object.__repr__ else "",
    "ascii": lambda it: ascii(it) if type(it).__repr__ is not object.__repr__ else "",
    "format": format,
    "spec": lambda it: format(it, "s"),
    "field": lambda it: f"{it}",
    "converted": lambda it: f"{it!s}",
    "narrow": lambda it: f"{it!s:>1}",
    "wide": lambda it: f"{it!s:>9}",
    "cut": lambda it: f"{it!s:.1}",
    "two": lambda it: f"{it}{''}",
    "template": "{}".format,
    "template with a spec": "{!s:s}".format,
    "template after nothing": lambda it: "{}{}".format("", it),
    "template before nothing": lambda it: "{}{}".format(it, ""),
    "template after text": "-{}".format,
    "mapping": lambda it: "{a}".format_map({"a": it}),
    "percent": lambda it: "%s" % (it,),
    "percent of one": lambda it: "%s" % it,
    "percent of a variable": lambda it, template="%0s": template % (it,),
    "percent of a tuple": lambda it: "%s" % tuple([it]),
    "percent beside a number": lambda it: "%d%s" % (1, it),
    "percent by key": lambda it: "%(a)1.9s" % {"a": it},
    "percent with a sign": lambda it: "%+s" % (it,),
    "percent padded": lambda it: "%9s" % (it,),
    "percent after nothing": lambda it: "%s%s" % ("", it),
    "percent before nothing": lambda it: "%s%s" % (it, ""),
    "exception": lambda it: str(ValueError(it)),
    "object": lambda it: object.__format__(it, ""),
    "subclass": lambda it: Loud(it) + "",
    "printed": printed,
    "Template": lambda it: string.Template("$a").substitute(a=it),
    "json": lambda it: json.dumps(it, default=str),
    "stream": lambda it: (print(it, end="", file=(out := io.StringIO())), out.getvalue())[1],
}

for text in Safe("<b>"), Safe(""), Safe("é"), Kept("<b>"), Loud("<b>"):
    values = [text, with_method("__str__", text), with_method("__repr__", text)]
    values.append(type("Cell", (), {"__format__": lambda *_: text, "__str__": lambda _: "plain"})())
    for name, use in USES.items():
        shown = []
        for value in values:
            try:
                result = use(value)
                shown.append(f"{type(result).__name__} {str.__repr__(result)} {result is text}")
            except TypeError:
                shown.append("TypeError")
        print(name, shown)
