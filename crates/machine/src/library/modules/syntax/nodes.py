"""`_ast`: the classes of the nodes of a syntax tree."""

PyCF_ONLY_AST, PyCF_TYPE_COMMENTS, PyCF_ALLOW_TOP_LEVEL_AWAIT = 1024, 4096, 8192

# A colon marks the base of the classes that follow it, an `@` one whose nodes have positions, and a `?` a field that may be left out.
_CLASSES = """
mod(): Module(body,type_ignores) Interactive(body) Expression(body) FunctionType(argtypes,returns) stmt()@:
FunctionDef(name,args,body,decorator_list,returns?,type_comment?)
AsyncFunctionDef(name,args,body,decorator_list,returns?,type_comment?) ClassDef(name,bases,keywords,body,decorator_list)
Return(value?) Delete(targets) Assign(targets,value,type_comment?) AugAssign(target,op,value)
AnnAssign(target,annotation,value?,simple) For(target,iter,body,orelse,type_comment?)
AsyncFor(target,iter,body,orelse,type_comment?) While(test,body,orelse) If(test,body,orelse) With(items,body,type_comment?)
AsyncWith(items,body,type_comment?) Match(subject,cases) Raise(exc?,cause?) Try(body,handlers,orelse,finalbody)
TryStar(body,handlers,orelse,finalbody) Assert(test,msg?) Import(names) ImportFrom(module?,names,level?) Global(names)
Nonlocal(names) Expr(value) Pass() Break() Continue() expr()@: BoolOp(op,values) NamedExpr(target,value) BinOp(left,op,right)
UnaryOp(op,operand) Lambda(args,body) IfExp(test,body,orelse) Dict(keys,values) Set(elts) ListComp(elt,generators)
SetComp(elt,generators) DictComp(key,value,generators) GeneratorExp(elt,generators) Await(value) Yield(value?) YieldFrom(value)
Compare(left,ops,comparators) Call(func,args,keywords) FormattedValue(value,conversion,format_spec?) JoinedStr(values)
Constant(value,kind?) Attribute(value,attr,ctx) Subscript(value,slice,ctx) Starred(value,ctx) Name(id,ctx) List(elts,ctx)
Tuple(elts,ctx) Slice(lower?,upper?,step?) expr_context(): Load() Store() Del() boolop(): And() Or() operator(): Add() Sub()
Mult() MatMult() Div() Mod() Pow() LShift() RShift() BitOr() BitXor() BitAnd() FloorDiv() unaryop(): Invert() Not() UAdd() USub()
cmpop(): Eq() NotEq() Lt() LtE() Gt() GtE() Is() IsNot() In() NotIn() comprehension(target,iter,ifs,is_async): excepthandler()@:
ExceptHandler(type?,name?,body) arguments(posonlyargs,args,vararg?,kwonlyargs,kw_defaults,kwarg?,defaults):
arg(arg,annotation?,type_comment?)@: keyword(arg?,value)@: alias(name,asname?)@: withitem(context_expr,optional_vars?):
match_case(pattern,guard?,body): pattern()@: MatchValue(value) MatchSingleton(value) MatchSequence(patterns)
MatchMapping(keys,patterns,rest?) MatchClass(cls,patterns,kwd_attrs,kwd_patterns) MatchStar(name?) MatchAs(pattern?,name?)
MatchOr(patterns) type_ignore(): TypeIgnore(lineno,tag)
"""


class AST:
    __module__ = "ast"
    _fields = _attributes = __match_args__ = ()

    def __init__(self, /, *values: object, **named: object) -> None:
        if len(values) > len(self._fields):
            raise TypeError(f"{type(self).__name__} constructor takes at most {len(self._fields)} positional arguments")
        for name, value in zip(self._fields, values):
            if name in named:
                raise TypeError(f"{type(self).__name__} got multiple values for argument {name!r}")
            setattr(self, name, value)
        for name, value in named.items():
            setattr(self, name, value)


def _define_classes() -> None:
    base = AST
    for entry in _CLASSES.split():
        name, fields, marks = entry.replace(")", "(").split("(")
        fields = fields.split(",") if fields else []
        names = tuple([field.rstrip("?") for field in fields])
        members = {"__module__": "ast", "_fields": names, "__match_args__": names}
        members.update({field[:-1]: None for field in fields if field.endswith("?")})
        if "@" in marks:
            members["_attributes"] = "lineno", "col_offset", "end_lineno", "end_col_offset"
            members["end_lineno"] = members["end_col_offset"] = None
        made = globals()[name] = type(name, (AST if marks else base,), members)
        base = made if marks else base


_define_classes()
