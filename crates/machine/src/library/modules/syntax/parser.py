"""`_expressions`: the parser behind `ast.parse` and `ast.literal_eval`, since an agent has no compiler.

It knows expressions, and statements that are an expression or a plain assignment. Other statements and f-strings are `Unsupported`.
"""

import _ast as nodes
import re
from keyword import iskeyword
from unicodedata import lookup, normalize

from _internals import refusal

_DIGITS = "[0-9](?:_?[0-9])*"
_TOKEN = re.compile(
    r"(?P<gap>[ \t\f]+|#[^\n]*|\\\n(?!\Z))|(?P<newline>\n)"
    r"|(?P<string>(?i:[rbf]|u|r[bf]|[bf]r)?(?:" + "|".join([rf"{q * 3}(?:[^\\]|\\.)*?{q * 3}|(?!{q * 3}){q}(?:[^\\\n{q}]|\\.)*+{q}" for q in "'\""]) + "))"
    rf"|(?P<number>(?i:0x(?:_?[0-9a-f])+|0o(?:_?[0-7])+|0b(?:_?[01])+|(?:{_DIGITS}(?:\.(?:{_DIGITS})?)?|\.{_DIGITS})(?:e[-+]?{_DIGITS})?j?))"
    r"|(?P<name>(?:\w|[^\0-\x7f])+)"
    r"|(?P<operator>\.\.\.|->|(?:\*\*|//|<<|>>|[-+*/%&|^@<>=:])=?|!=|[][(){},.;~])", re.DOTALL)
_ESCAPE = re.compile(r"\\(?:[0-7]{1,3}|x[0-9a-fA-F]{2}|u[0-9a-fA-F]{4}|U[0-9a-fA-F]{8}|N\{[^}]*\}|.)", re.DOTALL)
_ESCAPED = dict(zip("\\'\"abfnrtv", "\\'\"\a\b\f\n\r\t\v")) | {"\n": ""}
_NESTING_MAX = 200
_CONSTANTS = {"None": None, "True": True, "False": False, "...": ...}
_UNARY = {"+": nodes.UAdd, "-": nodes.USub, "~": nodes.Invert}
# Each with how tightly it binds.
_BINARY = {"|": (1, nodes.BitOr), "^": (2, nodes.BitXor), "&": (3, nodes.BitAnd), "<<": (4, nodes.LShift), ">>": (4, nodes.RShift),
           "+": (5, nodes.Add), "-": (5, nodes.Sub), "*": (6, nodes.Mult), "/": (6, nodes.Div), "//": (6, nodes.FloorDiv),
           "%": (6, nodes.Mod), "@": (6, nodes.MatMult)}
_COMPARISONS = {"==": nodes.Eq, "!=": nodes.NotEq, "<": nodes.Lt, "<=": nodes.LtE, ">": nodes.Gt, ">=": nodes.GtE, "in": nodes.In, "is": nodes.Is}
_AFTER_A_LIST = ("", "\n", ")", "]", "}", "=", ";", "in")
# A statement that we do not know has one of these.
_OF_STATEMENTS = ": assert break continue del global import nonlocal pass raise return += -= *= /= //= %= @= &= |= ^= <<= >>= **=".split()
_LOAD, _STORE = nodes.Load(), nodes.Store()


def parse(source: "str | bytes", filename: str, mode: str, flags: int) -> nodes.AST:
    if isinstance(source, nodes.AST):
        return source
    if mode not in ("eval", "exec") or flags != nodes.PyCF_ONLY_AST:
        refusal("`ast.parse` with this mode or with type comments")()
    if not isinstance(source, (str, bytes)):
        raise TypeError("compile() arg 1 must be a string, bytes or AST object")
    if isinstance(source, bytes) and (b"coding" in source or not source.isascii()):
        refusal("`ast.parse` of bytes that may have an encoding")()
    text = source.decode() if isinstance(source, bytes) else source
    parser = _Parser(text.replace("\r\n", "\n").replace("\r", "\n"), filename)
    try:
        return nodes.Expression(parser.whole_expression()) if mode == "eval" else nodes.Module(parser.statements(), [])
    except SyntaxError:
        if mode == "eval" or not any([token[1] in _OF_STATEMENTS for token in parser.tokens]):
            raise
    refusal("`ast.parse` of a statement that is neither an expression nor a plain assignment")()


class _Parser:
    def __init__(self, source: str, filename: str) -> None:
        self.source, self.filename, self.at = source, filename, 0
        # Each is its kind, its text, and the line and the column in bytes of its start and of its end.
        self.tokens = []
        at = line_start = column = depth = 0
        line = 1
        while at < len(source):
            if not (found := _TOKEN.match(source, at)) or "\0" in found[0]:
                self.fail(line=line)
            kind, text, start = found.lastgroup, found[0], (line, column)
            line += text.count("\n")
            column = len(text.rpartition("\n")[2].encode()) + (0 if "\n" in text else column)
            is_first = not self.tokens or self.tokens[-1][1] == "\n"
            if kind == "newline":
                line_start = at + 1
            if kind != "gap" and not (kind == "newline" and (depth or is_first)):
                if is_first and source[line_start:at].replace("\\\n", "").rpartition("\f")[2].startswith((" ", "\t")):
                    self.tokens.append(("indent", " ", start, start))
                self.tokens.append((kind, text, start, (line, column)))
            depth += (text in ("(", "[", "{")) - (text in (")", "]", "}"))
            if depth > _NESTING_MAX:
                self.fail("too many nested parentheses", line)
            at = found.end()
        self.ends_indented = source[line_start:].rpartition("\f")[2] != "" and not source[line_start:].strip(" \t\f")
        self.tokens += [("end", "", (line, column), (line, column))] * 2
        self.next = self.tokens[0][1]

    def fail(self, message: str = "invalid syntax", line: int = 0) -> None:
        kind, _, (line, _), _ = ("", "", (line, 0), None) if line else self.tokens[self.at]
        where = f"({self.filename.rpartition('/')[2]}, line {line})"
        raise IndentationError(f"unexpected indent {where}") if kind == "indent" else SyntaxError(f"{message} {where}")

    def take(self) -> str:
        if not (text := self.next):
            self.fail()
        self.at += 1
        self.next = self.tokens[self.at][1]
        return text

    def accept(self, text: str) -> bool:
        return self.next == text and bool(self.take())

    def expect(self, text: str) -> None:
        self.accept(text) or self.fail()

    def since(self, start: int, node: nodes.AST) -> nodes.AST:
        """Gives the node the position of the tokens that were taken since that one."""
        node.lineno, node.col_offset = self.tokens[start][2]
        node.end_lineno, node.end_col_offset = self.tokens[self.at - 1][3]
        return node

    def whole_expression(self) -> nodes.expr:
        node = self.one_or_tuple(self.expression)
        self.accept("\n")
        if self.next or self.ends_indented:
            self.fail()
        return node

    def statements(self) -> list:
        body = []
        while self.next:
            start, parts = self.at, [self.yielded()]
            while self.accept("="):
                parts.append(self.yielded())
            value = parts.pop()
            body.append(self.since(start, nodes.Assign([*map(self.target, parts)], value, None) if parts else nodes.Expr(value)))
            if not (self.accept(";") | self.accept("\n")) and self.next:
                self.fail()
        return body

    def target(self, node: nodes.expr) -> nodes.expr:
        if not hasattr(node, "ctx"):
            self.fail("cannot assign to expression")
        node.ctx = _STORE
        for part in [node.value] if type(node) is nodes.Starred else getattr(node, "elts", ()):
            self.target(part)
        return node

    def one_or_tuple(self, item: object) -> nodes.expr:
        start, first = self.at, item()
        return self.since(start, nodes.Tuple(self.rest_of_list(first, item), _LOAD)) if self.next == "," else first

    def rest_of_list(self, first: object, item: object) -> list:
        items = [first]
        while self.accept(",") and self.next not in _AFTER_A_LIST:
            items.append(item())
        return items

    def starred_or(self, item: object, operand: object = None) -> nodes.expr:
        start = self.at
        return self.since(start, nodes.Starred((operand or self.binary)(), _LOAD)) if self.accept("*") else item()

    def element(self) -> nodes.expr:
        return self.starred_or(self.named)

    def yielded(self) -> nodes.expr:
        start, item = self.at, lambda: self.starred_or(self.expression)
        if not self.accept("yield"):
            return self.one_or_tuple(item)
        if self.accept("from"):
            return self.since(start, nodes.YieldFrom(self.expression()))
        return self.since(start, nodes.Yield(None if self.next in _AFTER_A_LIST else self.one_or_tuple(item)))

    def is_before(self, text: str) -> bool:
        return self.tokens[self.at + 1][1] == text

    def name(self) -> str:
        if not self.next.isidentifier() or iskeyword(self.next):
            self.fail()
        return normalize("NFKC", self.take())

    def named(self) -> nodes.expr:
        if not self.is_before(":="):
            return self.expression()
        target = self.since(start := self.at, nodes.Name(self.name(), _STORE))
        self.take()
        return self.since(start, nodes.NamedExpr(target, self.expression()))

    def expression(self) -> nodes.expr:
        start = self.at
        if self.accept("lambda"):
            return self.since(start, nodes.Lambda(self.parameters(), self.expression()))
        body = self.disjunction()
        if not self.accept("if"):
            return body
        test = self.disjunction()
        self.expect("else")
        return self.since(start, nodes.IfExp(test, body, self.expression()))

    def parameters(self) -> nodes.arguments:
        found = nodes.arguments([], [], None, [], [], None, [])
        while not self.accept(":"):
            if self.next in ("*", "**", "/"):
                refusal("`ast.parse` of a `lambda` with `*` or `/`")()
            found.args.append(self.since(self.at, nodes.arg(self.name(), None, None)))
            if self.accept("="):
                found.defaults.append(self.expression())
            elif found.defaults:
                self.fail("non-default argument follows default argument")
            self.next == ":" or self.expect(",")
        return found

    def disjunction(self) -> nodes.expr:
        return self.joined("or", nodes.Or, lambda: self.joined("and", nodes.And, self.negation))

    def joined(self, word: str, operator: type, operand: object) -> nodes.expr:
        start, values = self.at, [operand()]
        while self.accept(word):
            values.append(operand())
        return self.since(start, nodes.BoolOp(operator(), values)) if len(values) > 1 else values[0]

    def negation(self) -> nodes.expr:
        start = self.at
        if self.accept("not"):
            return self.since(start, nodes.UnaryOp(nodes.Not(), self.negation()))
        left, operators, others = self.binary(), [], []
        while self.next in _COMPARISONS or self.next == "not":
            if (word := self.take()) == "not":
                self.expect("in")
            operators.append(nodes.NotIn() if word == "not" else nodes.IsNot() if word == "is" and self.accept("not") else _COMPARISONS[word]())
            others.append(self.binary())
        return self.since(start, nodes.Compare(left, operators, others)) if others else left

    def binary(self, above: int = 0) -> nodes.expr:
        start, node = self.at, self.unary()
        while _BINARY.get(self.next, (0,))[0] > above:
            strength, operator = _BINARY[self.take()]
            node = self.since(start, nodes.BinOp(node, operator(), self.binary(strength)))
        return node

    def unary(self) -> nodes.expr:
        start = self.at
        if self.next in _UNARY:
            return self.since(start, nodes.UnaryOp(_UNARY[self.take()](), self.unary()))
        node = self.since(start, nodes.Await(self.primary())) if self.accept("await") else self.primary()
        return self.since(start, nodes.BinOp(node, nodes.Pow(), self.unary())) if self.accept("**") else node

    def primary(self) -> nodes.expr:
        start, node = self.at, self.atom()
        while self.next in (".", "(", "["):
            if (opening := self.take()) == ".":
                node = nodes.Attribute(node, self.name(), _LOAD)
            elif opening == "(":
                node = nodes.Call(node, *self.arguments())
            else:
                index = self.one_or_tuple(lambda: self.starred_or(self.slice, self.expression))
                if type(index) is nodes.Starred:
                    index = nodes.Tuple([index], _LOAD, **{name: getattr(index, name) for name in index._attributes})
                node = nodes.Subscript(node, index, _LOAD)
                self.expect("]")
            self.since(start, node)
        return node

    def slice(self) -> nodes.expr:
        start, bound = self.at, lambda: None if self.next in (":", ",", "]") else self.expression()
        if self.is_before(":="):
            return self.named()
        lower = None if self.next == ":" else self.expression()
        if not self.accept(":"):
            return lower
        return self.since(start, nodes.Slice(lower, bound(), bound() if self.accept(":") else None))

    def arguments(self) -> tuple:
        opening, values, keywords = self.at - 1, [], []
        while not self.accept(")"):
            start = self.at
            if self.next == "**" or self.is_before("="):
                name = None if self.next == "**" else self.name()
                self.take()
                keywords.append(self.since(start, nodes.keyword(name, self.expression())))
            elif any([self.next != "*" or each.arg is None for each in keywords]):
                self.fail("positional argument follows keyword argument")
            else:
                values.append(self.starred_or(self.named, self.expression))
                if start == opening + 1 and self.next in ("for", "async"):
                    return [self.since(opening, nodes.GeneratorExp(values[0], self.clauses(values[0], ")")))], []
            self.next == ")" or self.expect(",")
        return values, keywords

    def clauses(self, element: nodes.expr, closing: str) -> list:
        if type(element) is nodes.Starred:
            self.fail("iterable unpacking cannot be used in comprehension")
        clauses = []
        while not self.accept(closing):
            is_async = int(self.accept("async"))
            self.expect("for")
            target = self.target(self.one_or_tuple(lambda: self.starred_or(self.primary, self.primary)))
            self.expect("in")
            clauses.append(nodes.comprehension(target, self.disjunction(), [], is_async))
            while self.accept("if"):
                clauses[-1].ifs.append(self.disjunction())
        return clauses

    def atom(self) -> nodes.expr:
        start, kind = self.at, self.tokens[self.at][0]
        if kind == "string":
            return self.since(start, self.strings())
        if kind == "number" or self.next in _CONSTANTS:
            return self.since(start, nodes.Constant(self.number() if kind == "number" else _CONSTANTS[self.take()], None))
        if self.accept("["):
            return self.since(start, nodes.List([], _LOAD) if self.accept("]") else self.display(self.element(), "]"))
        if self.accept("{"):
            return self.since(start, self.dict_or_set())
        if not self.accept("("):
            return self.since(start, nodes.Name(self.name(), _LOAD))
        if self.accept(")"):
            return self.since(start, nodes.Tuple([], _LOAD))
        first = self.yielded() if (is_yield := self.next == "yield") else self.element()
        if type(first) is not nodes.Starred and self.accept(")"):
            return first
        if is_yield or self.next == ")":
            self.fail()
        return self.since(start, self.display(first, ")"))

    def display(self, first: nodes.expr, closing: str) -> nodes.expr:
        if self.next in ("for", "async"):
            return {")": nodes.GeneratorExp, "]": nodes.ListComp, "}": nodes.SetComp}[closing](first, self.clauses(first, closing))
        items = self.rest_of_list(first, self.element)
        self.expect(closing)
        return nodes.Set(items) if closing == "}" else (nodes.List if closing == "]" else nodes.Tuple)(items, _LOAD)

    def dict_or_set(self) -> nodes.expr:
        if self.accept("}"):
            return nodes.Dict([], [])
        if self.next == "*" or self.is_before(":="):
            return self.display(self.element(), "}")
        key = None if self.next == "**" else self.expression()
        if key and self.next != ":":
            return self.display(key, "}")
        first = self.entry(key)
        if key and self.next in ("for", "async"):
            return nodes.DictComp(*first, self.clauses(key, "}"))
        entries = self.rest_of_list(first, lambda: self.entry(None if self.next == "**" else self.expression()))
        self.expect("}")
        return nodes.Dict(*map(list, zip(*entries)))

    def entry(self, key: "nodes.expr | None") -> tuple:
        self.expect(":" if key else "**")
        return key, self.expression() if key else self.binary()

    def number(self) -> "int | float | complex":
        text = self.take().lower()
        if text == "0" and self.next == "or" and self.tokens[self.at][2] == self.tokens[self.at - 1][3]:
            self.fail("invalid octal literal")
        if text.endswith("j"):
            return complex(0, float(text[:-1]))
        try:
            return float(text) if not text.startswith("0x") and ("." in text or "e" in text) else int(text, 0)
        except ValueError:
            pass
        self.fail("invalid decimal literal")

    def strings(self) -> nodes.Constant:
        kind, pieces = "u" if self.next.startswith("u") else None, []
        while self.tokens[self.at][0] == "string":
            text = self.take()
            start = text.index(text[-1])
            prefix, quotes = text[:start].lower(), 3 if text.startswith(text[-1] * 3, start) else 1
            text, is_bytes = text[start + quotes:-quotes], "b" in prefix
            if "f" in prefix:
                refusal("`ast.parse` of an f-string")()
            if is_bytes and not text.isascii():
                self.fail("bytes can only contain ASCII literal characters")
            if pieces and is_bytes != isinstance(pieces[0], bytes):
                self.fail("cannot mix bytes and nonbytes literals")
            if "r" not in prefix and "\\" in text:
                text = _ESCAPE.sub(lambda found: self.unescape(found[0][1:], is_bytes), text)
            pieces.append(text.encode("latin-1") if is_bytes else text)
        return nodes.Constant(pieces[0][:0].join(pieces), kind)

    def unescape(self, escape: str, is_bytes: bool) -> str:
        if escape[0] in "01234567":
            return chr(int(escape, 8) & (0xFF if is_bytes else 0x1FF))
        if escape[0] not in ("x" if is_bytes else "xuUN"):
            return _ESCAPED.get(escape, "\\" + escape) if len(escape) == 1 else "\\" + escape[0] + _ESCAPE.sub(
                lambda found: self.unescape(found[0][1:], True), escape[1:])
        try:
            return lookup(escape[2:-1]) if escape[0] == "N" else chr(int(escape[1:], 16))
        except (KeyError, ValueError, OverflowError):
            pass
        self.fail(f"invalid escape `\\{escape}`")
