import ast

for text in ["{'bins': (4, -7.5), 'held': None}", " [0x1f, 1_0, 2j, b'\\x41' b'', 'é\\n' r'\\n']", "set()", "1 +", "01", "a", "'x", "[1]\n2", ""]:
    try:
        print(repr(ast.literal_eval(text)))
    except (SyntaxError, ValueError) as error:
        print(type(error).__name__)

tree = ast.parse("total = -a.b ** 2 if é not in c[1:] else f(*x, y=[i for i in z if i])")
print(ast.dump(tree, include_attributes=True))
print(ast.unparse(tree))


class Names(ast.NodeVisitor):
    def visit_Name(self, node):
        print(node.id, type(node.ctx).__name__)


Names().visit(tree)
print(isinstance(ast.parse("1", mode="eval").body, ast.Num))
