"""Random statements and definitions, each a list of lines.

A program ends because every loop has a small bound, a function can name only those defined before it, and
calls draw on a budget. Every variable is given a value where its scope begins and keeps one kind.
"""

from dataclasses import replace

import grammar
from expressions import Expressions, Variable

MAX_NESTING = 3

# In these forms NAME is a variable of the kind.
UPDATES = {
    "int": ["NAME $arithmetic= $int", "NAME $bitwise= $int", "NAME <<= $shift", "NAME += 1"],
    "float": ["NAME $arithmetic= $float", "NAME /= $int"],
    "bool": ["NAME $bitwise= $bool"],
    "str": ["NAME += $str", "NAME *= $small"],
    "bytes": ["NAME += $bytes"],
    "ints": ["NAME += $ints", "NAME *= $small", "_, *NAME = $iterable"],
    "strs": ["NAME += $str[:3]", "*NAME, _ = $strs"],
    "table": ["NAME |= $table"],
    "set": ["NAME $bitwise= $set", "NAME -= $set"],
}
MUTATIONS = {
    "ints": grammar.split("""
        NAME.append($int); NAME.insert($index, $int); NAME.extend($ints); NAME.reverse(); NAME.remove($small)
        NAME.sort(reverse=$flag); NAME[$index] = $int; NAME[$index] $arithmetic= $int; del NAME[$index]
        NAME[$bound:$bound] = $ints; NAME[::$step] = $ints; del NAME[$bound:$bound:$step]
        NAME[0], NAME[-1] = NAME[-1], $int
    """),
    "strs": grammar.split("NAME.append($str); NAME.sort(key=len); NAME[$index] += $str"),
    "table": grammar.split("""
        NAME[$word] = $int; NAME[$word] $arithmetic= $int; del NAME[$word]; NAME.update($table, b=$int)
        print(NAME.popitem())
    """),
    "set": grammar.split("NAME.add($int % 9); NAME.discard($small); NAME.difference_update($ints)"),
}
CAUGHT = grammar.split("""
    Exception; Exception; Problem; Fault; LookupError; (ValueError, TypeError); ArithmeticError
""")

# Each signature declares the ints `a` and `b`, and is listed with the ways to call it.
SIGNATURES = {
    "a, b": ["$int, $int", "b=$int, a=$int", "*[$int, $int]", "$int, **{'b': $int}"],
    "a, b=$int": ["$int", "$int, $int", "a=$int", "*$ints[:2]"],
    "a, /, *, b=$small": ["$int", "$int, b=$int"],
    "a=$small, *rest, b, **named": ["b=$int", "*$iterable, b=$int", "$int, b=$int, other=$any"],
}

# A method's parameters after `self`, and the kind that it returns.
BINARY_METHODS = "add radd sub rsub mul rmul and rand lt le gt ge eq ne".split()
METHODS = {f"__{name}__": (", other", "any") for name in BINARY_METHODS} | {
    "__neg__": ("", "any"),
    "__bool__": ("", "bool"),
    "__len__": ("", "index"),
    "__str__": ("", "str"),
    "__contains__": (", other", "any"),
    "__getitem__": (", other", "any"),
    "__call__": (", other", "any"),
    "method": (", other", "int"),
    "size": ("", "int"),
}


def indent(lines):
    return ["    " + line for line in lines]


def guarded(lines):
    return ["try:", *indent(lines), "except BaseException as error:", "    report(error)"]


class Statements(Expressions):
    def __init__(self, random):
        super().__init__(random)
        self.names_made = 0

    def new_name(self, stem):
        self.names_made += 1
        return f"{stem}{self.names_made}"

    def declare(self, kinds, scope):
        """Lines that make one new variable of each kind, and the scope that has them."""
        lines = []
        for kind in kinds:
            name = self.new_name(kind)
            lines.append(f"{name} = {self.leaf(kind, scope)}")
            scope = scope.with_variables(Variable(name, kind))
        return lines, scope

    def block(self, scope, nesting):
        lines = []
        for _ in range(self.random.randint(1, 3)):
            statement = self.statement(scope, nesting)
            lines += guarded(statement) if self.chance(0.25) else statement
        if self.chance(0.3):
            lines += self.jump(scope)
        return indent(lines)

    def statement(self, scope, nesting):
        makers = [self.show, self.show, self.assign, self.assign, self.mutate]
        if scope.calls("generator"):
            makers.append(self.drive_generator)
        if scope.in_generator:
            makers += [self.suspend] * 3
        if self.chance(1 - (nesting + 1) / (MAX_NESTING + 1)):
            compound = [self.branch, self.for_loop, self.while_loop, self.attempt, self.attempt, self.manage]
            return self.random.choice(compound)(scope, nesting + 1)
        return self.random.choice(makers)(scope)

    def show(self, scope):
        return [self.fill(self.random.choice(["print($any)", "print(repr($any), $any)"]), scope)]

    def assign(self, scope):
        variable = self.random.choice([variable for variable in scope.variables if variable.assignable])
        name, kind = variable.name, variable.kind
        other = self.random.choice(scope.assignable(kind))
        forms = [f"NAME = ${kind}", f"{other}, NAME = NAME, ${kind}", *UPDATES.get(kind, [])]
        form = self.random.choice(forms).replace("NAME", name)
        return [self.fill(form, scope), f"{name} = clip({name})"]

    def mutate(self, scope):
        kind = self.random.choice(list(MUTATIONS))
        name = self.random.choice(scope.readable(kind))
        form = self.random.choice(MUTATIONS[kind]).replace("NAME", name)
        return [self.fill(form, scope), f"clip({name})"]

    def drive_generator(self, scope):
        generator = self.random.choice(scope.calls("generator"))
        actions = ", ".join(["$action"] * self.random.randint(1, 5))
        return [self.fill(f"drive({generator}, None, {actions})", scope, 1)]

    def suspend(self, scope):
        forms = ["yield clip($int)", "print('got', (yield clip($int)))", "yield from clip($ints)[:2]"]
        forms += [f"print('from', (yield from {generator}))" for generator in scope.calls("generator")]
        return [self.fill(self.random.choice(forms), scope)]

    def jump(self, scope):
        forms = ["raise $error", "raise $error from $error", "raise $error from None", "assert $bool, $str"]
        if scope.in_loop:
            forms += ["break", "continue"] * 3
        if scope.in_handler:
            forms += ["raise"] * 2
        if scope.returns:
            forms += [f"return clip(${scope.returns})"] * 4
        line = self.fill(self.random.choice(forms), scope, 1)
        return [self.fill("if $bool:", scope, 1), *indent([line])] if self.chance(0.6) else [line]

    def optional_clause(self, header, probability, scope, nesting):
        if not self.chance(probability):
            return []
        return [self.fill(header, scope), *self.block(scope, nesting)]

    def branch(self, scope, nesting):
        lines = [self.fill("if $bool:", scope), *self.block(scope, nesting)]
        lines += self.optional_clause("elif $any:", 0.3, scope, nesting)
        return lines + self.optional_clause("else:", 0.6, scope, nesting)

    def for_loop(self, scope, nesting):
        number, text = Variable(self.new_name("i"), "int", False), Variable(self.new_name("t"), "str", False)
        loops = [
            (f"for {number.name} in range($small + 1):", [number]),
            (f"for {number.name} in clip(list($iterable))[:4]:", [number]),
            (f"for {number.name}, {text.name} in enumerate($str[:3]):", [number, text]),
            (f"for {text.name}, {number.name} in list(clip($table).items())[:3]:", [number, text]),
        ]
        for generator in scope.calls("generator"):
            loops.append((f"for _, {number.name} in zip(range(4), {generator}):", [number]))
        header, variables = self.random.choice(loops)
        inside = replace(scope.with_variables(*variables), in_loop=True)
        lines = [self.fill(header, scope), *self.block(inside, nesting)]
        return lines + self.optional_clause("else:", 0.3, scope, nesting)

    def while_loop(self, scope, nesting):
        turns = self.new_name("turns")
        inside = replace(scope.with_variables(Variable(turns, "int", False)), in_loop=True)
        header = self.random.choice([f"while {turns}:", f"while {turns} > 0 and $bool:"])
        lines = [f"{turns} = 3", self.fill(header, scope), f"    {turns} -= 1", *self.block(inside, nesting)]
        return lines + self.optional_clause("else:", 0.3, scope, nesting)

    def attempt(self, scope, nesting):
        lines = ["try:", *self.block(scope, nesting)]
        if self.chance(0.5):
            lines += indent(self.jump(scope))
        handlers = self.random.sample(CAUGHT, self.random.randint(0, 2))
        for caught in handlers:
            lines += [f"except {caught} as error:", "    report(error)"]
            lines += self.block(replace(scope, in_handler=True), nesting)
        if handlers:
            lines += self.optional_clause("else:", 0.3, scope, nesting)
        return lines + self.optional_clause("finally:", 0.5 if handlers else 1, scope, nesting)

    def manage(self, scope, nesting):
        name = self.new_name("held")
        header = f"with Guard($int, $flag) as {name}" + self.random.choice([":", ", Guard($small, False):"])
        inside = scope.with_variables(Variable(name, "int", False))
        return [self.fill(header, scope), *self.block(inside, nesting)]

    def function_body(self, outer, parameters, returns, in_generator=False):
        """The body of a function defined in `outer`. Only a function's variables can be nonlocal."""
        own = [variable for variable in outer.variables if variable.assignable and outer.returns]
        own = [variable for variable in own if variable not in parameters]
        shared = self.random.sample(own, min(len(own), 2))
        visible = [replace(variable, assignable=variable in shared) for variable in outer.variables]
        scope = replace(outer, variables=(*visible,), returns=returns, in_generator=in_generator)
        scope = scope.with_variables(*parameters)

        lines = [f"nonlocal {variable.name}" for variable in shared] + ["spend()"]
        lines += [f"{parameter.name} = clip({parameter.name})" for parameter in parameters]
        declarations, scope = self.declare(self.random.sample(grammar.STORABLE, 2), scope)
        lines += declarations
        if outer.returns is None and self.chance(0.3):
            closure, scope = self.function(scope)
            lines += closure
        if in_generator:
            lines += self.suspend(scope)
        ending = [self.fill(f"return clip(${returns})", scope)]
        return indent(lines) + self.block(scope, 1) + indent(ending)

    def function(self, scope):
        """The definition of a function or generator, and the scope that can call it."""
        is_generator = self.chance(0.4)
        name = self.new_name("generator" if is_generator else "function")
        returns = "int" if is_generator else self.random.choice(["int", "int", "str", *grammar.STORABLE])
        signature = self.random.choice(list(SIGNATURES))
        lines = [self.fill(f"def {name}({signature}):", scope, 0)]
        lines += self.function_body(scope, [Variable("a", "int"), Variable("b", "int")], returns, is_generator)
        for arguments in self.random.sample(SIGNATURES[signature], 2):
            call = f"{name}({arguments})"
            if is_generator:
                scope = scope.with_callable(f"keep({call})", "generator")
                scope = scope.with_callable(f"keep({call})", "iterable")
            else:
                scope = scope.with_callable(call, returns)
        return lines, scope

    def class_definition(self, scope):
        """The definition of a subclass of an earlier class, and the scope that can make instances of it."""
        name = self.new_name("Class")
        lines = [f"class {name}({self.random.choice(scope.classes)}):"]
        for method in self.random.sample(list(METHODS), 9):
            lines += indent(self.method(name, method, scope))
        return lines, replace(scope, classes=scope.classes + (name,))

    def method(self, class_name, name, outer):
        parameters, returns = METHODS[name]
        visible = [replace(variable, assignable=False) for variable in outer.variables]
        scope = replace(outer, variables=(*visible, Variable("self.n", "int", False)))
        result = f"clip(${returns})"
        if name == "method":
            result = "clip(super().method(other) + $int)"
        if name == "size":
            result = "clip(super().size + $int)"
        if name.strip("_") in BINARY_METHODS and self.chance(0.35):
            result = "NotImplemented"
        lines = ["@property"] if name == "size" else []
        lines.append(f"def {name}(self{parameters}):")
        body = ["spend()", f"print('{class_name}.{name}', repr(self))", self.fill(f"return {result}", scope, 1)]
        return lines + indent(body)
