"""`pyexpat`, the XML parser beneath `xml.etree`, `xml.dom` and `xml.sax`.

It is Python so that a handler can hop. A mistake in a document raises expat's error where we know
its words and position. Any other mistake is `Unsupported`. The module is this file and doctype.py, joined.
"""

import re
import sys
from types import ModuleType
from typing import Any, NoReturn

from _internals import refusal  # type: ignore[import-not-found]

EXPAT_VERSION, version_info, native_encoding = "expat_2.5.0", (2, 5, 0), "UTF-8"
XML_PARAM_ENTITY_PARSING_NEVER = 0
XML_PARAM_ENTITY_PARSING_UNLESS_STANDALONE = 1
XML_PARAM_ENTITY_PARSING_ALWAYS = 2

_ERRORS = {
    "SYNTAX": (2, "syntax error"),
    "NO_ELEMENTS": (3, "no element found"),
    "INVALID_TOKEN": (4, "not well-formed (invalid token)"),
    "UNCLOSED_TOKEN": (5, "unclosed token"),
    "TAG_MISMATCH": (7, "mismatched tag"),
    "DUPLICATE_ATTRIBUTE": (8, "duplicate attribute"),
    "JUNK_AFTER_DOC_ELEMENT": (9, "junk after document element"),
    "UNDEFINED_ENTITY": (11, "undefined entity"),
    "BAD_CHAR_REF": (14, "reference to invalid character number"),
    "MISPLACED_XML_PI": (17, "XML or text declaration not at start of entity"),
    "UNBOUND_PREFIX": (27, "unbound prefix"),
    "FINISHED": (36, "parsing finished"),
}
errors, model = ModuleType("pyexpat.errors"), ModuleType("pyexpat.model")
vars(errors).update({f"XML_ERROR_{name}": text for name, (_, text) in _ERRORS.items()})
vars(errors).update(messages=dict(_ERRORS.values()), codes={b: a for a, b in _ERRORS.values()})

_HANDLERS = """AttlistDecl CharacterData Comment Default ElementDecl EndCdataSection EndDoctypeDecl
EndElement EndNamespaceDecl EntityDecl ExternalEntityRef NotStandalone NotationDecl
ProcessingInstruction SkippedEntity StartCdataSection StartDoctypeDecl StartElement
StartNamespaceDecl UnparsedEntityDecl XmlDecl""".split()
_ENTITIES = {"amp": "&", "lt": "<", "gt": ">", "quot": '"', "apos": "'"}
_RESERVED = "http://www.w3.org/XML/1998/namespace", "http://www.w3.org/2000/xmlns/"

_GAP = "[ \t\r\n]"
# Latin-1, Greek, Cyrillic and kana. Expat allows more.
_LETTERS = "A-Za-z_\xc0-\xd6\xd8-\xf6\xf8-\xff\u03a3-\u03ce\u0410-\u044f\u3041-\u3094\u30a1-\u30fa"
_WORD = f"[{_LETTERS}][-.0-9{_LETTERS}]*"
_NAME = f"{_WORD}(?::{_WORD})?"
_EQUALS = f"{_GAP}*={_GAP}*"
_ATTRIBUTE = re.compile(f"""{_GAP}+({_NAME}){_EQUALS}("[^<"]*"|'[^<']*')""")
_PLAIN_ATTRIBUTES = re.compile(f"""((?: {_NAME}="[^<&"\0-\x1f\ufffe\uffff]*")*+) ?(/?)>""")
_PLAIN_ATTRIBUTE = re.compile(' ([^=]+)="([^"]*)"')
_START = re.compile(f"<({_NAME})")
_START_END = re.compile(f"{_GAP}*(/?)>")
_END = re.compile(f"</({_NAME}){_GAP}*>")
_UNFINISHED = re.compile(
    f"""(?:{_GAP}*/?|{_GAP}+{_NAME}:?{_GAP}*(?:={_GAP}*(?:"[^<"]*|'[^<']*)?)?|:)\\Z"""
)
_INSTRUCTION = re.compile(f"<\\?({_WORD})(?:{_GAP}+(.*?))??\\?>", re.DOTALL)
_DECLARATION = re.compile(
    f"""<\\?xml{_GAP}+version{_EQUALS}(["'])(1\\.[0-9])\\1"""
    f"""(?:{_GAP}+encoding{_EQUALS}(["'])([A-Za-z][-A-Za-z0-9._]*)\\3)?"""
    f"""(?:{_GAP}+standalone{_EQUALS}(["'])(yes|no)\\5)?{_GAP}*\\?>"""
)
_REFERENCE = re.compile("&(#x[0-9a-fA-F]*|#[0-9]*|[A-Za-z_][-.A-Za-z_0-9]*|)(;?)")
_TEXT = re.compile("\r\n?|\n|[^<&\r\n]+")
_SECTION = re.compile(r"\r\n?|\n|.[^]\r\n]*")
_GAPS = re.compile(f"{_GAP}+")
# Expat converts other encodings than UTF-8 through a buffer of this size, and reports each fill.
_CONVERTED_BYTES = 1024
_FORBIDDEN = re.compile("[\0-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


class ExpatError(Exception):
    __module__ = "xml.parsers.expat"
    code: int
    lineno: int
    offset: int


error = ExpatError


def ErrorString(code: int, /) -> str:
    return dict(_ERRORS.values()).get(code) or _refuse("this error code of expat")


def _refuse(construct: str) -> NoReturn:
    raise refusal(construct)()


def _with_line_feeds(text: str) -> str:
    return text.replace("\r\n", "\n").replace("\r", "\n")


def _switch(name: str) -> property:
    def set_switch(parser: "XMLParserType", value: object) -> None:
        if name == "_buffer_text" and not value:
            parser._flush()
        setattr(parser, name, bool(value))

    return property(lambda parser: getattr(parser, name), set_switch)


def _converted_pieces(text: str) -> list[str]:
    pieces, at = [], 0
    while at < len(text):
        pieces.append(text[at : at + _CONVERTED_BYTES].encode()[:_CONVERTED_BYTES].decode("utf-8", "ignore"))
        at += len(pieces[-1])
    return pieces


class XMLParserType:
    """Each method named `_read_…` reads one token and returns its end, or 0 if it needs more text."""

    def __init__(
        self, encoding: str | None = None, namespace_separator: str | None = None, intern: Any = ...
    ) -> None:
        vars(self).update({f"{name}Handler": None for name in _HANDLERS}, DefaultHandlerExpand=None)
        self.intern = {} if intern is ... else intern
        if not isinstance(namespace_separator, str | None):
            kind = type(namespace_separator).__name__
            raise TypeError(f"ParserCreate() argument 'namespace_separator' must be str or None, not {kind}")
        if len((namespace_separator or "").encode()) > 1:
            raise ValueError("namespace_separator must be at most one character, omitted, or None")
        self._buffer_text = self._ordered_attributes = False
        self._specified_attributes = self._namespace_prefixes = self._reads_outside = False
        self._buffer_size, self.buffer_used, self.ErrorCode = 8192, 0, 0
        self._base: str | None = None
        self._encoding, self._separator, self._is_finished = encoding, namespace_separator, False
        # What has yet to be decoded, and to be read, and the line and column at which that begins.
        self._bytes, self._text, self._origin = b"", "", (1, 0)
        self._at, self._has_read, self._has_root, self._is_in_section = 0, False, False, False
        self._buffer: list[str] = []
        self._is_converted = self._is_standalone = False
        # Where in the document type each piece of input ended.
        self._doctype_cuts: list[int] = []
        self._doctype: _DocumentType | None = None
        self._namespaces: dict[str | None, str] = {"xml": _RESERVED[0]}
        # For each open element: its name as written and as reported, its prefixes, and the outer ones.
        self._open: list[tuple[str, str, list[str | None], dict[str | None, str]]] = []

    CurrentLineNumber = ErrorLineNumber = property(lambda self: self._position()[0])
    CurrentColumnNumber = ErrorColumnNumber = property(lambda self: self._position()[1])
    CurrentByteIndex = ErrorByteIndex = property(refusal("a position in bytes from expat"))
    ExternalEntityParserCreate = UseForeignDTD = refusal("an external entity in XML")
    GetInputContext = refusal("this method of expat's parser")
    buffer_text, ordered_attributes = _switch("_buffer_text"), _switch("_ordered_attributes")
    specified_attributes, namespace_prefixes = _switch("_specified_attributes"), _switch("_namespace_prefixes")

    @property
    def buffer_size(self) -> int:
        return self._buffer_size

    @buffer_size.setter
    def buffer_size(self, size: int) -> None:
        if not isinstance(size, int):
            raise TypeError("buffer_size must be an integer")
        if not 0 < size < 2**31:
            raise (ValueError if -2**63 <= size < 2**63 else OverflowError)("buffer_size is out of range")
        if size != self._buffer_size:
            self._flush()
            self._buffer_size, self._buffer_text = size, True

    def SetParamEntityParsing(self, flag: int, /) -> int:
        self._reads_outside = bool(flag)
        return 1

    def SetBase(self, base: str, /) -> None:
        self._base = base

    def GetBase(self) -> str | None:
        return self._base

    def ParseFile(self, file: Any, /) -> int:
        while data := file.read(2048):
            self.Parse(b"" + data)
        return self.Parse(b"", True)

    def Parse(self, data: str | bytes, isfinal: bool = False, /) -> int:
        if self.ErrorCode:
            _refuse("parsing more XML after a mistake")
        if self._is_finished:
            self._fail("FINISHED", 0)
        self._is_finished = isfinal
        self._text += data if isinstance(data, str) else self._decode(self._bytes + data)
        text = self._text
        if not self._has_read and text.startswith("\ufeff"):
            self._at = 1
        while (at := self._at) < len(text):
            read = self._read_markup if text[at] == "<" else self._read_text
            if not (end := (self._read_section if self._is_in_section else read)(text, at)):
                break
            self._at, self._has_read = end, True
        if isfinal and (self._is_in_section or self._open and text.endswith("\r")):
            self._refuse_token()
        if isfinal and (self._at < len(text) or self._open or not self._has_root):
            self._fail("UNCLOSED_TOKEN" if self._at < len(text) else "NO_ELEMENTS", self._at)
        self._origin, self._text, self._at = self._position(), text[self._at :], 0
        self._flush()
        return 1

    def _decode(self, data: bytes) -> str:
        if self._encoding is None:
            if b">" not in data and not self._is_finished:
                self._bytes = data
                return ""
            declared = _DECLARATION.match(data[:200].decode("latin-1").removeprefix("\xef\xbb\xbf"))
            self._encoding = declared[4] if declared and declared[4] else "utf-8"
        if self._encoding.lower() != "utf-8":
            if len(bytes(range(256)).decode(self._encoding, "replace")) != 256:
                _refuse(f"XML in the encoding '{self._encoding}'")
            self._is_converted = self._encoding.lower() != "us-ascii"
        try:
            text, self._bytes = data.decode(self._encoding), b""
        except UnicodeDecodeError as problem:
            if problem.reason != "unexpected end of data" or self._is_finished:
                _refuse("XML that is in UTF-16, or is not in the encoding that it declares,")
            text, self._bytes = data[: problem.start].decode(), data[problem.start :]
        return text

    def _position(self) -> tuple[int, int]:
        (line, column), passed = self._origin, _with_line_feeds(self._text[: self._at])
        lines = passed.count("\n")
        return line + lines, len(passed.rpartition("\n")[2]) + (0 if lines else column)

    def _fail(self, name: str, at: int) -> NoReturn:
        self._at, (self.ErrorCode, words) = at, _ERRORS[name]
        line, column = self._position()
        problem = ExpatError(f"{words}: line {line}, column {column}")
        problem.code, problem.lineno, problem.offset = self.ErrorCode, line, column
        raise problem

    def _refuse_token(self) -> NoReturn:
        _refuse("the XML at line {}, column {}, which is odd or wrong,".format(*self._position()))

    def _flush(self) -> None:
        if self._buffer:
            text, self._buffer, self.buffer_used = "".join(self._buffer), [], 0
            if handler := self.CharacterDataHandler:
                handler(text)

    def _report(self, name: str, written: str, *arguments: object) -> None:
        """Calls a handler, or else gives the default one the token as it was written."""
        if name and (handler := getattr(self, name)):
            if self._buffer:
                self._flush()
            handler(*arguments)
        elif written and (handler := self.DefaultHandlerExpand or self.DefaultHandler):
            self._flush()
            *earlier, last = _converted_pieces(written) if self._is_converted else (written,)
            for piece in earlier:
                handler(piece)
                self._at += len(piece)
            handler(last)

    def _report_run(self, start: int, end: int) -> int:
        """Reports text that is as it was written, as far as any character that XML forbids."""
        if forbidden := _FORBIDDEN.search(self._text, start, end):
            if (end := forbidden.start()) == start:
                self._fail("INVALID_TOKEN", start)
        text = self._text[start:end]
        for piece in _converted_pieces(text) if self._is_converted else (text,):
            self._report_text(piece, "\n" if piece[0] == "\r" else piece)
            self._at += len(piece)
        return end

    def _report_text(self, written: str, text: str) -> None:
        if self._buffer_text and self.CharacterDataHandler:
            size = len(text) if text.isascii() else len(text.encode())
            if self.buffer_used + size > self._buffer_size:
                self._flush()
            if size <= self._buffer_size:
                self._buffer.append(text)
                self.buffer_used += size
                return
        self._report("CharacterDataHandler", written, text)

    def _check_characters(self, start: int, end: int) -> None:
        if forbidden := _FORBIDDEN.search(self._text, start, end):
            self._fail("INVALID_TOKEN", forbidden.start())

    def _read_text(self, text: str, at: int) -> int:
        found = (_TEXT if self._open else _GAPS).match(text, at)
        if not found:
            return self._read_reference(text, at) if self._open else self._read_junk(text, at)
        piece, end = found[0], found.end()
        if end == len(text) and piece[-1] in "\r]" and not self._bytes:
            # These may be the start of a longer token.
            before = piece.removesuffix("\r").removesuffix("]").removesuffix("]")
            if not before and not self._is_finished:
                return 0
            end = at + len(piece := before or piece)
        if not self._open:
            self._report("", piece)
            return end
        if "]]>" in piece and not _FORBIDDEN.search(text, at, closer := text.index("]]>", at)):
            self._fail("INVALID_TOKEN", closer + 2)
        return self._report_run(at, end)

    def _read_junk(self, text: str, at: int) -> int:
        if not re.compile(f"[A-Za-z0-9]+({_GAP}|\\Z)").match(text, at):
            self._refuse_token()
        if text[at:].isalnum() and not self._is_finished:
            return 0
        self._fail("JUNK_AFTER_DOC_ELEMENT" if self._has_root else "SYNTAX", at)

    def _read_reference(self, text: str, at: int) -> int:
        found = _REFERENCE.match(text, at)
        if not found or found.end() == len(text) and not found[2]:
            return 0
        if self._doctype and found[2] and (pieces := self._doctype.pieces_of(found[1])) is not None:
            for written, piece in pieces:
                self._report_text(written, piece)
        else:
            self._report_text(found[0], self._resolve(found, at))
        return found.end()

    def _resolve(self, found: re.Match[str], token: int) -> str:
        name = found[1]
        if not found[2] or name in ("", "#", "#x"):
            following = self._text[found.end(1)]
            if following == ":" or not following.isascii():
                self._refuse_token()
            self._fail("INVALID_TOKEN", found.end(1))
        if self._doctype and (pieces := self._doctype.pieces_of(name)) is not None:
            return re.sub("[\t\n]", " ", "".join([piece for _, piece in pieces]))
        if name[0] != "#":
            return _ENTITIES.get(name) or self._fail("UNDEFINED_ENTITY", token)
        code = int(name[2:], 16) if name[1] == "x" else int(name[1:])
        if code > sys.maxunicode or 0xD800 <= code < 0xE000 or _FORBIDDEN.match(chr(code)):
            self._fail("BAD_CHAR_REF", found.start())
        return chr(code)

    def _read_markup(self, text: str, at: int) -> int:
        if found := _START.match(text, at):
            return self._read_start(text, found)
        if self._open and (found := _END.match(text, at)):
            if found[1] != self._open[-1][0]:
                self._fail("TAG_MISMATCH", at + 2)
            self._end_element(found[0])
            return found.end()
        if found := _INSTRUCTION.match(text, at):
            return self._read_instruction(found)
        if text.startswith("<!--", at):
            return self._read_comment(text, at)
        if self._open and text.startswith("<![CDATA[", at):
            self._report("StartCdataSectionHandler", "<![CDATA[")
            self._is_in_section = True
            return at + len("<![CDATA[")
        if text.startswith("<!DOCTYPE", at) and not (self._doctype or self._has_root):
            if not (found := re.compile(_DOCTYPE, re.DOTALL).match(text, at)):
                self._doctype_cuts.append(len(text) - at)
                return self._refuse_token() if self._is_finished else 0
            self._doctype = _DocumentType(self)
            return self._doctype.read(found)
        is_surely_cut = self._open and re.fullmatch("<(/([A-Za-z][A-Za-z0-9]*)?)?", text[at:])
        is_ended = ("?>" if text.startswith("<?", at) else ">") in text[at:]
        return 0 if is_surely_cut or not (is_ended or self._is_finished) else self._refuse_token()

    def _read_instruction(self, found: re.Match[str]) -> int:
        self._check_characters(*found.span())
        if found[1].lower() != "xml":
            data = _with_line_feeds(found[2] or "")
            self._report("ProcessingInstructionHandler", found[0], found[1], data)
        elif not (declared := _DECLARATION.fullmatch(found[0])):
            self._refuse_token()
        elif self._has_read:
            is_after = self._has_root and not self._open
            self._fail("JUNK_AFTER_DOC_ELEMENT" if is_after else "MISPLACED_XML_PI", found.start())
        else:
            standalone = {"yes": 1, "no": 0}.get(declared[6], -1)
            self._is_standalone = standalone == 1
            self._report("XmlDeclHandler", found[0], declared[2], declared[4], standalone)
        return found.end()

    def _read_comment(self, text: str, at: int) -> int:
        dashes = text.find("--", at + len("<!--"))
        self._check_characters(at, len(text) if dashes < 0 else dashes)
        if dashes < 0 or (end := dashes + len("-->")) > len(text):
            return 0
        if text[end - 1] != ">":
            self._fail("INVALID_TOKEN", end - 1)
        self._report("CommentHandler", text[at:end], _with_line_feeds(text[at + 4 : dashes]))
        return end

    def _read_section(self, text: str, at: int) -> int:
        if text.startswith("]]>", at):
            self._report("EndCdataSectionHandler", "]]>")
            self._is_in_section = False
            return at + len("]]>")
        if text[at : at + 3] in ("]", "]]", "\r") or not (found := _SECTION.match(text, at)):
            return 0
        return self._report_run(at, found.end())

    def _read_start(self, text: str, tag: re.Match[str]) -> int:
        if self._has_root and not self._open:
            self._fail("JUNK_AFTER_DOC_ELEMENT", tag.start())
        # Most tags have nothing to check or to replace in their values.
        if plain := _PLAIN_ATTRIBUTES.match(text, tag.end()):
            pairs = _PLAIN_ATTRIBUTE.findall(plain[1]) if plain[1] else ()
            if len(attributes := {name: value for name, value in pairs}) == len(pairs):
                return self._end_start_tag(tag, attributes, plain.end(), plain[2])
        at, written, attributes = tag.end(), [], {}
        while found := _ATTRIBUTE.match(text, at):
            written.append(found)
            at = found.end()
        if not (ending := _START_END.match(text, at)):
            is_cut = _UNFINISHED.match(text, at) and not _FORBIDDEN.search(text, tag.start())
            is_doubtful = self._is_finished and "&" in text[tag.start() :]
            return 0 if is_cut and not is_doubtful else self._refuse_token()
        self._check_characters(tag.end(), at)
        for found in written:
            if found[1] in attributes:
                self._fail("DUPLICATE_ATTRIBUTE", found.start(1))
            attributes[found[1]] = self._value(found.start(2) + 1, found.end(2) - 1)
        return self._end_start_tag(tag, attributes, ending.end(), ending[1])

    def _end_start_tag(self, tag: re.Match[str], attributes: dict[str, str], end: int, slash: str) -> int:
        if self._doctype:
            self._doctype.complete(tag[1], attributes)
        is_handled = self.StartElementHandler or slash and self.EndElementHandler
        self._start_element(tag[1], attributes, "" if is_handled else self._text[self._at : end])
        if slash:
            self._at = end if self.StartElementHandler else self._at
            self._end_element("")
        return end

    def _value(self, start: int, end: int) -> str:
        value = self._text[start:end]
        if "&" not in value:
            return value if value.isprintable() else re.sub("\r\n|[\t\r\n]", " ", value)
        parts = []
        for found in _REFERENCE.finditer(self._text, start, end):
            parts += [self._value(start, found.start()), self._resolve(found, self._at)]
            start = found.end()
        return "".join(parts) + self._value(start, end)

    def _start_element(self, name: str, attributes: dict[str, str], written: str) -> None:
        outer, shown, self._has_root = self._namespaces, name, True
        prefixes: list[str | None] = []
        if self._separator is not None and not any(":" in key or key == "xmlns" for key in attributes):
            shown = self._expand(name)
        elif self._separator is not None:
            for key in [it for it in attributes if it.partition(":")[0] == "xmlns"]:
                prefix, uri = key[len("xmlns:") :] or None, attributes.pop(key)
                is_odd = prefix in ("xml", "xmlns") or uri in _RESERVED or prefix and not uri
                if is_odd and (prefix, uri) != ("xml", _RESERVED[0]) or " " in uri or "}" in uri:
                    self._refuse_token()
                self._namespaces = {**self._namespaces, prefix: uri}
                prefixes.append(prefix)
                self._report("StartNamespaceDeclHandler", "", prefix, uri or None)
            expanded = {self._expand(k) if ":" in k else k: v for k, v in attributes.items()}
            if len(expanded) < len(attributes):
                self._fail("DUPLICATE_ATTRIBUTE", self._at)
            attributes, shown = expanded, self._expand(name)
        self._open.append((name, shown, prefixes, outer))
        given = [part for pair in attributes.items() for part in pair] if self._ordered_attributes else attributes
        self._report("StartElementHandler", written, shown, given)

    def _end_element(self, written: str) -> None:
        _, shown, prefixes, self._namespaces = self._open.pop()
        self._report("EndElementHandler", written, shown)
        for prefix in reversed(prefixes):
            self._report("EndNamespaceDeclHandler", "", prefix)

    def _expand(self, name: str) -> str:
        prefix, _, local = name.rpartition(":")
        if not (uri := self._namespaces.get(prefix or None)):
            return self._fail("UNBOUND_PREFIX", self._at) if prefix else name
        parts = [uri, local, prefix] if prefix and self._namespace_prefixes else [uri, local]
        return (self._separator or "").join(parts)


ParserCreate = XMLParserType
