

# A document type. Nothing outside the document is ever read. Parameter entities, notations, external entities, and
# entities that hold markup or other entities are `Unsupported`. These patterns are compiled only if they are needed.

_LITERAL = """(?:"[^"]*"|'[^']*')"""
_PUBLIC_CHARACTERS = r"-()+,./:=?;!*#@$_% \r\na-zA-Z0-9"
_DOCTYPE = (
    f"<!DOCTYPE{_GAP}+(?P<name>{_NAME})"
    f"""(?:{_GAP}+(?:SYSTEM|PUBLIC{_GAP}+(?P<public>"[{_PUBLIC_CHARACTERS}']*"|'[{_PUBLIC_CHARACTERS}]*')){_GAP}+(?P<system>{_LITERAL}))?"""
    f"""{_GAP}*(?:\\[(?P<subset>(?:<!--.*?-->|<\\?.*?\\?>|{_LITERAL}|<(?!!--|\\?)|[^]"'<])*+)\\]{_GAP}*)?>"""
)
_ELEMENT = f"<!ELEMENT{_GAP}+({_NAME}){_GAP}+([^>]*?){_GAP}*>"
_ENTITY = f"<!ENTITY{_GAP}+({_WORD}){_GAP}+({_LITERAL}){_GAP}*>"
_TOKEN = f"[-.0-9{_LETTERS}]+"
_DEFINITION = (
    f"{_GAP}+({_NAME}){_GAP}+(CDATA|ID|IDREFS?|ENTITY|ENTITIES|NMTOKENS?|\\({_GAP}*{_TOKEN}(?:{_GAP}*\\|{_GAP}*{_TOKEN})*{_GAP}*\\))"
    f"""{_GAP}+(?:(#REQUIRED)|#IMPLIED|(#FIXED{_GAP}+)?("[^<&"]*"|'[^<&']*'))"""
)
_ATTLIST = f"<!ATTLIST{_GAP}+({_NAME})((?:{_DEFINITION})*){_GAP}*>"
_MIXED = f"\\({_GAP}*#PCDATA(?:{_GAP}*\\)|((?:{_GAP}*\\|{_GAP}*{_NAME})*){_GAP}*\\)\\*)"
_PROLOG_TOKEN = f"{_GAP}+|{_LITERAL}|(?:<!|#)?[-.:0-9{_LETTERS}]+[?*+]?|\\)[?*+]?|."
# Beyond this, expat may take the document for an attack.
_EXPANDED_MAX = 1 << 20
_QUANTIFIERS = {"?": 1, "*": 2, "+": 3}
vars(model).update({f"XML_CTYPE_{name}": at for at, name in enumerate("EMPTY ANY MIXED NAME CHOICE SEQ".split(), 1)})
vars(model).update({f"XML_CQUANT_{name}": at for at, name in enumerate("NONE OPT REP PLUS".split())})


def _without_spare_spaces(value: str) -> str:
    return " ".join([word for word in value.split(" ") if word])


class _DocumentType:
    def __init__(self, parser: XMLParserType) -> None:
        self._parser, self._is_partial, self._expanded = parser, False, 0
        self._entities: dict[str, str] = {}
        # For each element and attribute: whether it is plain text, and its default.
        self._attributes: dict[str, dict[str, tuple[bool, str | None]]] = {}

    def read(self, found: re.Match[str]) -> int:
        parser, text, handlers = self._parser, found.string, vars(self._parser)
        self._is_partial = found["system"] is not None
        if _FORBIDDEN.search(found[0]) or self._is_partial and handlers["NotStandaloneHandler"]:
            parser._refuse_token()
        has_subset, closer = found["subset"] is not None, found.end() - 1
        at, end = found.span("subset") if has_subset else (closer, closer)
        public, system = found["public"] and " ".join(found["public"][1:-1].split()), found["system"] and found["system"][1:-1]
        self._declare("StartDoctypeDeclHandler", (found.start(), at), at - has_subset, found["name"], system, public, int(has_subset))
        while at < end:
            parser._at = at
            at = self._read_declaration(text, at) or parser._refuse_token()
        if not handlers["StartDoctypeDeclHandler"]:
            self._pass_on(end, closer)
        parser._at = closer
        if self._is_partial and parser._reads_outside and (fetch := handlers["ExternalEntityRefHandler"]):
            if parser._is_standalone or not fetch(None, parser._base, system, public):
                parser._refuse_token()
        parser._report("EndDoctypeDeclHandler", "" if handlers["StartDoctypeDeclHandler"] and not has_subset else ">")
        return found.end()

    def _pass_on(self, start: int, end: int) -> None:
        """Gives each token to the default handler."""
        for token in re.compile(_PROLOG_TOKEN).finditer(self._parser._text, start, end):
            cuts = [at for at in self._parser._doctype_cuts if token.start() < at < token.end() and token[0].isspace()]
            for self._parser._at, stop in zip([token.start(), *cuts], [*cuts, token.end()]):
                self._parser._report("", token.string[self._parser._at : stop])

    def _declare(self, handler: str, span: tuple[int, int], at: int, *arguments: object) -> None:
        if not vars(self._parser)[handler]:
            return self._pass_on(*span)
        self._parser._at = at
        self._parser._report(handler, "", *arguments)

    def _read_declaration(self, text: str, at: int) -> int:
        if found := _GAPS.match(text, at):
            self._pass_on(*found.span())
        elif text.startswith("<!--", at):
            return self._parser._read_comment(text, at)
        elif (found := _INSTRUCTION.match(text, at)) and found[1].lower() != "xml":
            self._parser._read_instruction(found)
        elif found := re.compile(_ELEMENT).match(text, at):
            last = found.end(2) - len(re.findall(_PROLOG_TOKEN, " " + found[2])[-1])
            self._declare("ElementDeclHandler", found.span(), last, found[1], self._content(found[2]))
        elif found := re.compile(_ENTITY).match(text, at):
            self._read_entity(found)
        elif found := re.compile(_ATTLIST).match(text, at):
            self._read_attributes(found)
        else:
            return 0
        return found.end()

    def _content(self, written: str) -> tuple:
        if written in ("EMPTY", "ANY"):
            return vars(model)[f"XML_CTYPE_{written}"], 0, None, ()
        if mixed := re.fullmatch(_MIXED, written):
            names = tuple([(model.XML_CTYPE_NAME, 0, name, ()) for name in re.findall(_NAME, mixed[1] or "")])
            return model.XML_CTYPE_MIXED, _QUANTIFIERS.get(written[-1], 0), None, names
        tokens = [">", *[it for it in reversed(re.findall(_PROLOG_TOKEN, written)) if not _GAPS.match(it)]]
        content = self._particle(tokens)
        return content if tokens == [">"] and content[2] is None else self._parser._refuse_token()

    def _particle(self, tokens: list[str]) -> tuple:
        """The next token is the last."""
        token = tokens.pop()
        if name := re.fullmatch(f"({_NAME})([?*+]?)", token):
            return model.XML_CTYPE_NAME, _QUANTIFIERS.get(name[2], 0), name[1], ()
        if token != "(":
            self._parser._refuse_token()
        children, separator = [self._particle(tokens)], "|" if tokens[-1] == "|" else ","
        while (token := tokens.pop()) == separator:
            children.append(self._particle(tokens))
        if token[0] != ")":
            self._parser._refuse_token()
        kind = model.XML_CTYPE_CHOICE if separator == "|" else model.XML_CTYPE_SEQ
        return kind, _QUANTIFIERS.get(token[1:], 0), None, tuple(children)

    def _read_entity(self, found: re.Match[str]) -> None:
        parser, name = self._parser, found[1]

        def resolve(reference: re.Match[str]) -> str:
            if not reference[2] or reference[1] not in _ENTITIES and not re.fullmatch("#x?[0-9a-fA-F]{1,5}", reference[1]):
                parser._refuse_token()
            if reference[1] in _ENTITIES:
                return reference[0]
            code = int(reference[1][2:], 16) if reference[1][1] == "x" else int(reference[1][1:])
            return parser._refuse_token() if 0xD800 <= code < 0xE000 or chr(code) in "&\r" else chr(code)

        value = _REFERENCE.sub(resolve, _with_line_feeds(found[2][1:-1]))
        if "%" in found[2] or "<" in value or "]" in value or _FORBIDDEN.search(value) or name in _ENTITIES or name in self._entities:
            parser._refuse_token()
        self._entities[name] = value
        self._declare("EntityDeclHandler", found.span(), found.start(2), name, 0, value, parser._base, None, None, None)

    def _read_attributes(self, found: re.Match[str]) -> None:
        parser, defined = self._parser, self._attributes.setdefault(found[1], {})
        for each in re.compile(_DEFINITION).finditer(found.string, *found.span(2)):
            name, kind = each[1], _GAPS.sub("", each[2])
            default = each[5] and parser._value(each.start(5) + 1, each.end(5) - 1)
            if default and kind != "CDATA":
                default = _without_spare_spaces(default)
            defined.setdefault(name, (kind == "CDATA", default))
            parser._at = each.start(5) if each[5] else found.string.rindex("#", 0, each.end())
            parser._report("AttlistDeclHandler", "", found[1], name, kind, default, int(bool(each[3] or each[4])))
        if not vars(parser)["AttlistDeclHandler"]:
            self._pass_on(*found.span())

    def complete(self, element: str, attributes: dict[str, str]) -> None:
        """Adds the defaults to what a tag has given."""
        parser = self._parser
        for name, (is_text, default) in self._attributes.get(element, {}).items():
            if name in attributes:
                attributes[name] = attributes[name] if is_text else _without_spare_spaces(attributes[name])
            elif default is not None and not parser._specified_attributes:
                attributes[name] = default
            elif default is not None and parser._separator is not None and (name == "xmlns" or ":" in name):
                parser._refuse_token()

    def pieces_of(self, name: str) -> list[tuple[str, str]] | None:
        """Each piece of a declared entity, as it is written and as it reads."""
        if name not in self._entities:
            if self._is_partial and name not in _ENTITIES and name[:1] not in ("#", ""):
                _refuse(f"the entity `&{name};`, which only an external document type could declare,")
            return None
        value = self._entities[name]
        self._expanded += len(value)
        if self._expanded > _EXPANDED_MAX or len(value) > _CONVERTED_BYTES // 4 and self._parser._is_converted or vars(self._parser)["DefaultHandler"]:
            _refuse(f"this use of the entity `&{name};`")
        return [(it, _ENTITIES[it[1:-1]] if it[0] == "&" else it) for it in re.findall("&\\w+;|\n|[^&\n]+", value)]
