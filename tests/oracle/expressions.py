"""Random expressions of a wanted kind, made by filling the holes of the forms in grammar.py.

Knowing each expression's kind keeps most of a program running; errors come from the values (an empty list,
a zero divisor) and from a few deliberate mistakes.
"""

import re
from dataclasses import dataclass, replace

import grammar

HOLE = re.compile(r"\$(?P<kind>[a-z_]+)(?:/(?P<binds>[ns])\b|(?P<variable>!))?")
MAX_DEPTH = 3


@dataclass(frozen=True)
class Variable:
    name: str
    kind: str
    assignable: bool = True


@dataclass(frozen=True)
class Callable:
    """Something that the program has defined. `form` is a use of it, with holes for the arguments."""

    form: str
    kind: str


@dataclass(frozen=True)
class Scope:
    """What may be named, and what may be written, at one point of a program."""

    variables: tuple = ()
    callables: tuple = ()
    classes: tuple = ("Base",)
    # The kind that `return` gives, or None at the top level.
    returns: str | None = None
    in_generator: bool = False
    in_loop: bool = False
    in_handler: bool = False
    # Python forbids `:=` and `yield` in parts of comprehensions, and gives them another meaning in a lambda.
    in_nested_expression: bool = False

    def with_variables(self, *variables):
        names = {variable.name for variable in variables}
        unshadowed = tuple(variable for variable in self.variables if variable.name not in names)
        return replace(self, variables=unshadowed + variables)

    def with_callable(self, form, kind):
        return replace(self, callables=self.callables + (Callable(form, kind),))

    def readable(self, kind):
        return [variable.name for variable in self.variables if variable.kind == kind]

    def assignable(self, kind):
        return [variable.name for variable in self.variables if variable.kind == kind and variable.assignable]

    def calls(self, kind):
        return [callable.form for callable in self.callables if callable.kind == kind]


class Expressions:
    def __init__(self, random):
        self.random = random

    def chance(self, probability):
        return self.random.random() < probability

    def fill(self, form, scope, depth=None):
        """The form, with an expression no deeper than `depth` in each hole."""
        if depth is None:
            depth = self.random.randint(1, MAX_DEPTH)
        if " for " in form or "lambda" in form:
            scope = replace(scope, in_nested_expression=True)
        return HOLE.sub(lambda hole: self.fill_hole(hole, scope, depth), form)

    def fill_hole(self, hole, scope, depth):
        kind = hole["kind"]
        if kind in grammar.SPELLINGS:
            return "".join(self.random.choice(part) for part in grammar.SPELLINGS[kind])
        if kind == "object_name":
            return self.random.choice(scope.classes[-3:])
        if hole["variable"]:
            return self.random.choice(scope.readable(kind))
        if hole["binds"]:
            scope = scope.with_variables(Variable(hole["binds"], grammar.BOUND_VARIABLES[hole["binds"]], False))
        return self.expression(kind, scope, depth)

    def expression(self, kind, scope, depth):
        if kind == "object":
            return self.fill("$object_name($int)", scope, max(depth - 1, 0))
        if kind not in grammar.FORMS or depth == 0 or self.chance(0.1):
            return self.leaf(kind, scope)
        # `any` only forwards to another kind, which should not use up a level.
        if kind == "any" and self.chance(0.6):
            return self.expression(self.random.choice(grammar.PRINTABLE), scope, depth)
        return self.fill(self.choose_form(kind, scope), scope, depth - 1)

    def leaf(self, kind, scope):
        names = scope.readable(kind)
        if names and self.chance(0.6):
            # The innermost variables are the ones that differ from call to call.
            return self.random.choice(names[-3:] if self.chance(0.7) else names)
        return self.random.choice(grammar.LEAVES[kind])

    def choose_form(self, kind, scope):
        if scope.calls(kind) and self.chance(0.2):
            return self.random.choice(scope.calls(kind))
        if kind == "any" and self.chance(0.1):
            return self.random.choice(grammar.MISTAKES)
        if kind == "any" and len(scope.classes) > 1 and self.chance(0.3):
            return self.random.choice(grammar.OBJECT_FORMS)
        if kind in grammar.STORABLE and self.chance(0.15):
            return self.random.choice(self.generic_forms(kind, scope)).replace("KIND", kind)
        return self.random.choice(grammar.FORMS[kind])

    def generic_forms(self, kind, scope):
        forms = list(grammar.GENERIC_FORMS)
        if kind != "set":
            forms.append("note($KIND)")
        if scope.in_nested_expression:
            return forms
        if scope.assignable(kind):
            forms.append(f"({self.random.choice(scope.assignable(kind))} := clip($KIND))")
        if scope.in_generator and kind == "int":
            forms += ["((yield clip($int)) or 0)"] * 3
        return forms
