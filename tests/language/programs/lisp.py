def read(tokens):
    token = next(tokens)
    if token == "(":
        return list(iter(lambda: read(tokens), ")"))
    return int(token) if token.lstrip("-").isdigit() else token


def evaluate(form, scope):
    if isinstance(form, str):
        return scope[form]
    if not isinstance(form, list):
        return form
    head, *rest = form
    if head == "if":
        return evaluate(rest[1] if evaluate(rest[0], scope) else rest[2], scope)
    if head == "fn":
        return lambda *args: evaluate(rest[1], {**scope, **dict(zip(rest[0], args))})
    if head == "def":
        return scope.update({rest[0]: evaluate(rest[1], scope)})
    return evaluate(head, scope)(*(evaluate(part, scope) for part in rest))


scope = {"+": lambda *n: sum(n), "*": lambda a, b: a * b}
for line in ["(def f (fn (n) (if n (* n (f (+ n -1))) 1)))", "(f 5)", "(((fn (a) (fn (b) (+ a b))) 1) 2)"]:
    print(evaluate(read(iter(line.replace("(", " ( ").replace(")", " ) ").split())), scope))
