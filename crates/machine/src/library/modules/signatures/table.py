"""`_signatures`: what `inspect.signature` gives for CPython's builtins, or `None` where it raises. `make.py` printed this."""

_GROUPS = (
    (lambda x, /: 0, 'abs'),
    (lambda async_iterable, /: 0, 'aiter'),
    (lambda iterable, /: 0, 'all any'),
    (None, 'anext bool breakpoint bytearray bytearray.__alloc__ bytearray.capitalize bytearray.count bytearray.endswith '
     'bytearray.find bytearray.hex bytearray.index bytearray.isalnum bytearray.isalpha bytearray.isascii bytearray.isdigit '
     'bytearray.islower bytearray.isspace bytearray.istitle bytearray.isupper bytearray.lower bytearray.rfind bytearray.rindex '
     'bytearray.startswith bytearray.swapcase bytearray.title bytearray.upper bytes bytes.__getnewargs__ bytes.capitalize '
     'bytes.count bytes.endswith bytes.find bytes.hex bytes.index bytes.isalnum bytes.isalpha bytes.isascii bytes.isdigit '
     'bytes.islower bytes.isspace bytes.istitle bytes.isupper bytes.lower bytes.rfind bytes.rindex bytes.startswith '
     'bytes.swapcase bytes.title bytes.upper classmethod dict dict.__class_getitem__ dict.__getitem__ dict.__sizeof__ '
     'dict.clear dict.copy dict.items dict.keys dict.pop dict.update dict.values dir filter frozenset '
     'frozenset.__class_getitem__ frozenset.__contains__ frozenset.__reduce__ frozenset.__sizeof__ frozenset.copy '
     'frozenset.difference frozenset.intersection frozenset.isdisjoint frozenset.issubset frozenset.issuperset '
     'frozenset.symmetric_difference frozenset.union getattr int int.__ceil__ int.__floor__ int.__round__ int.__trunc__ '
     'int.conjugate iter list.__class_getitem__ list.__getitem__ map max min next object.__init_subclass__ '
     'object.__subclasshook__ range range.__reduce__ range.__reversed__ range.count range.index set set.__class_getitem__ '
     'set.__contains__ set.__reduce__ set.__sizeof__ set.add set.clear set.copy set.difference set.difference_update '
     'set.discard set.intersection set.intersection_update set.isdisjoint set.issubset set.issuperset set.pop set.remove '
     'set.symmetric_difference set.symmetric_difference_update set.union set.update slice slice.__reduce__ slice.indices '
     'staticmethod str str.__getnewargs__ str.count str.endswith str.find str.format str.format_map str.index str.maketrans '
     'str.rfind str.rindex str.startswith super tuple.__class_getitem__ type vars zip '),
    (lambda obj, /: 0, 'ascii callable hash id len repr'),
    (lambda number, /: 0, 'bin hex oct'),
    (lambda self, value, /: 0, 'bool.__and__ bool.__or__ bool.__rand__ bool.__ror__ bool.__rxor__ bool.__xor__ bytearray.__add__ bytearray.__eq__ '
     'bytearray.__ge__ bytearray.__gt__ bytearray.__iadd__ bytearray.__imul__ bytearray.__le__ bytearray.__lt__ '
     'bytearray.__mod__ bytearray.__mul__ bytearray.__ne__ bytearray.__rmod__ bytearray.__rmul__ bytearray.remove '
     'bytes.__add__ bytes.__eq__ bytes.__ge__ bytes.__gt__ bytes.__le__ bytes.__lt__ bytes.__mod__ bytes.__mul__ bytes.__ne__ '
     'bytes.__rmod__ bytes.__rmul__ complex.__add__ complex.__eq__ complex.__ge__ complex.__gt__ complex.__le__ complex.__lt__ '
     'complex.__mul__ complex.__ne__ complex.__radd__ complex.__rmul__ complex.__rsub__ complex.__rtruediv__ complex.__sub__ '
     'complex.__truediv__ dict.__eq__ dict.__ge__ dict.__gt__ dict.__ior__ dict.__le__ dict.__lt__ dict.__ne__ dict.__or__ '
     'dict.__ror__ float.__add__ float.__divmod__ float.__eq__ float.__floordiv__ float.__ge__ float.__gt__ float.__le__ '
     'float.__lt__ float.__mod__ float.__mul__ float.__ne__ float.__radd__ float.__rdivmod__ float.__rfloordiv__ '
     'float.__rmod__ float.__rmul__ float.__rsub__ float.__rtruediv__ float.__sub__ float.__truediv__ frozenset.__and__ '
     'frozenset.__eq__ frozenset.__ge__ frozenset.__gt__ frozenset.__le__ frozenset.__lt__ frozenset.__ne__ frozenset.__or__ '
     'frozenset.__rand__ frozenset.__ror__ frozenset.__rsub__ frozenset.__rxor__ frozenset.__sub__ frozenset.__xor__ '
     'int.__add__ int.__and__ int.__divmod__ int.__eq__ int.__floordiv__ int.__ge__ int.__gt__ int.__le__ int.__lshift__ '
     'int.__lt__ int.__mod__ int.__mul__ int.__ne__ int.__or__ int.__radd__ int.__rand__ int.__rdivmod__ int.__rfloordiv__ '
     'int.__rlshift__ int.__rmod__ int.__rmul__ int.__ror__ int.__rrshift__ int.__rshift__ int.__rsub__ int.__rtruediv__ '
     'int.__rxor__ int.__sub__ int.__truediv__ int.__xor__ list.__add__ list.__eq__ list.__ge__ list.__gt__ list.__iadd__ '
     'list.__imul__ list.__le__ list.__lt__ list.__mul__ list.__ne__ list.__rmul__ list.count list.remove object.__eq__ '
     'object.__ge__ object.__gt__ object.__le__ object.__lt__ object.__ne__ range.__eq__ range.__ge__ range.__gt__ '
     'range.__le__ range.__lt__ range.__ne__ set.__and__ set.__eq__ set.__ge__ set.__gt__ set.__iand__ set.__ior__ '
     'set.__isub__ set.__ixor__ set.__le__ set.__lt__ set.__ne__ set.__or__ set.__rand__ set.__ror__ set.__rsub__ set.__rxor__ '
     'set.__sub__ set.__xor__ slice.__eq__ slice.__ge__ slice.__gt__ slice.__le__ slice.__lt__ slice.__ne__ str.__add__ '
     'str.__eq__ str.__ge__ str.__gt__ str.__le__ str.__lt__ str.__mod__ str.__mul__ str.__ne__ str.__rmod__ str.__rmul__ '
     'tuple.__add__ tuple.__eq__ tuple.__ge__ tuple.__gt__ tuple.__le__ tuple.__lt__ tuple.__mul__ tuple.__ne__ tuple.__rmul__ '
     'tuple.count '),
    (lambda self, /: 0, 'bool.__repr__ bytearray.__iter__ bytearray.__len__ bytearray.__reduce__ bytearray.__repr__ bytearray.__sizeof__ '
     'bytearray.__str__ bytearray.clear bytearray.copy bytearray.reverse bytes.__bytes__ bytes.__hash__ bytes.__iter__ '
     'bytes.__len__ bytes.__repr__ bytes.__str__ complex.__abs__ complex.__bool__ complex.__complex__ complex.__getnewargs__ '
     'complex.__hash__ complex.__neg__ complex.__pos__ complex.__repr__ complex.conjugate dict.__iter__ dict.__len__ '
     'dict.__repr__ dict.__reversed__ dict.popitem float.__abs__ float.__bool__ float.__ceil__ float.__float__ float.__floor__ '
     'float.__getnewargs__ float.__hash__ float.__int__ float.__neg__ float.__pos__ float.__repr__ float.__trunc__ '
     'float.as_integer_ratio float.conjugate float.hex float.is_integer frozenset.__hash__ frozenset.__iter__ '
     'frozenset.__len__ frozenset.__repr__ int.__abs__ int.__bool__ int.__float__ int.__getnewargs__ int.__hash__ '
     'int.__index__ int.__int__ int.__invert__ int.__neg__ int.__pos__ int.__repr__ int.__sizeof__ int.as_integer_ratio '
     'int.bit_count int.bit_length list.__iter__ list.__len__ list.__repr__ list.__reversed__ list.__sizeof__ list.clear '
     'list.copy list.reverse object.__dir__ object.__getstate__ object.__hash__ object.__reduce__ object.__repr__ '
     'object.__sizeof__ object.__str__ range.__bool__ range.__hash__ range.__iter__ range.__len__ range.__repr__ set.__iter__ '
     'set.__len__ set.__repr__ slice.__repr__ str.__hash__ str.__iter__ str.__len__ str.__repr__ str.__sizeof__ str.__str__ '
     'str.capitalize str.casefold str.isalnum str.isalpha str.isascii str.isdecimal str.isdigit str.isidentifier str.islower '
     'str.isnumeric str.isprintable str.isspace str.istitle str.isupper str.lower str.swapcase str.title str.upper '
     'tuple.__getnewargs__ tuple.__hash__ tuple.__iter__ tuple.__len__ tuple.__repr__ '),
    (lambda self, key, /: 0, 'bytearray.__contains__ bytearray.__delitem__ bytearray.__getitem__ bytes.__contains__ bytes.__getitem__ '
     'dict.__contains__ dict.__delitem__ list.__contains__ list.__delitem__ range.__contains__ range.__getitem__ '
     'str.__contains__ str.__getitem__ tuple.__contains__ tuple.__getitem__ '),
    (lambda self, name, /: 0, 'bytearray.__getattribute__ bytes.__getattribute__ complex.__getattribute__ dict.__getattribute__ float.__getattribute__ '
     'frozenset.__getattribute__ int.__getattribute__ list.__getattribute__ object.__delattr__ object.__getattribute__ '
     'range.__getattribute__ set.__getattribute__ slice.__getattribute__ str.__getattribute__ tuple.__getattribute__ '),
    (lambda self, /, *args, **kwargs: 0, 'bytearray.__init__ dict.__init__ list.__init__ object.__init__ set.__init__'),
    (lambda self, proto=0, /: 0, 'bytearray.__reduce_ex__'),
    (lambda self, key, value, /: 0, 'bytearray.__setitem__ dict.__setitem__ list.__setitem__'),
    (lambda self, item, /: 0, 'bytearray.append'),
    (lambda self, width, fillchar=b' ', /: 0, 'bytearray.center bytearray.ljust bytearray.rjust bytes.center bytes.ljust bytes.rjust'),
    (lambda self, /, encoding='utf-8', errors='strict': 0, 'bytearray.decode bytes.decode str.encode'),
    (lambda self, /, tabsize=8: 0, 'bytearray.expandtabs bytes.expandtabs str.expandtabs'),
    (lambda self, iterable_of_ints, /: 0, 'bytearray.extend'),
    (lambda string, /: 0, 'bytearray.fromhex bytes.fromhex float.fromhex'),
    (lambda self, index, item, /: 0, 'bytearray.insert'),
    (lambda self, iterable_of_bytes, /: 0, 'bytearray.join bytes.join'),
    (lambda self, bytes=None, /: 0, 'bytearray.lstrip bytearray.rstrip bytearray.strip bytes.lstrip bytes.rstrip bytes.strip'),
    (lambda frm, to, /: 0, 'bytearray.maketrans bytes.maketrans'),
    (lambda self, sep, /: 0, 'bytearray.partition bytearray.rpartition bytes.partition bytes.rpartition str.partition str.rpartition'),
    (lambda self, index=-1, /: 0, 'bytearray.pop list.pop'),
    (lambda self, prefix, /: 0, 'bytearray.removeprefix bytes.removeprefix str.removeprefix'),
    (lambda self, suffix, /: 0, 'bytearray.removesuffix bytes.removesuffix str.removesuffix'),
    (lambda self, old, new, count=-1, /: 0, 'bytearray.replace bytes.replace str.replace'),
    (lambda self, /, sep=None, maxsplit=-1: 0, 'bytearray.rsplit bytearray.split bytes.rsplit bytes.split str.rsplit str.split'),
    (lambda self, /, keepends=False: 0, 'bytearray.splitlines bytes.splitlines str.splitlines'),
    (lambda self, table, /, delete=b'': 0, 'bytearray.translate bytes.translate'),
    (lambda self, width, /: 0, 'bytearray.zfill bytes.zfill str.zfill'),
    (lambda i, /: 0, 'chr'),
    (lambda source, filename, mode, flags=0, dont_inherit=False, optimize=-1, *, _feature_version=-1: 0, 'compile'),
    (lambda real=0, imag=0: 0, 'complex'),
    (lambda self, format_spec, /: 0, 'complex.__format__ float.__format__ int.__format__ object.__format__ str.__format__'),
    (lambda self, value, mod=None, /: 0, 'complex.__pow__ complex.__rpow__ float.__pow__ float.__rpow__ int.__pow__ int.__rpow__'),
    (lambda obj, name, /: 0, 'delattr hasattr'),
    (lambda iterable, value=None, /: 0, 'dict.fromkeys'),
    (lambda self, key, default=None, /: 0, 'dict.get dict.setdefault'),
    (lambda x, y, /: 0, 'divmod'),
    (lambda iterable, start=0: 0, 'enumerate'),
    (lambda source, globals=None, locals=None, /: 0, 'eval'),
    (lambda source, globals=None, locals=None, /, *, closure=None: 0, 'exec'),
    (lambda x=0, /: 0, 'float'),
    (lambda typestr, /: 0, 'float.__getformat__'),
    (lambda self, ndigits=None, /: 0, 'float.__round__'),
    (lambda value, format_spec='', /: 0, 'format'),
    (lambda : 0, 'globals locals object'),
    (lambda prompt='', /: 0, 'input'),
    (lambda bytes, byteorder='big', *, signed=False: 0, 'int.from_bytes'),
    (lambda self, /, length=1, byteorder='big', *, signed=False: 0, 'int.to_bytes'),
    (lambda obj, class_or_tuple, /: 0, 'isinstance'),
    (lambda cls, class_or_tuple, /: 0, 'issubclass'),
    (lambda iterable=(), /: 0, 'list tuple'),
    (lambda self, object, /: 0, 'list.append'),
    (lambda self, iterable, /: 0, 'list.extend str.join'),
    (lambda self, value, start=0, stop=9223372036854775807, /: 0, 'list.index tuple.index'),
    (lambda self, index, object, /: 0, 'list.insert'),
    (lambda self, /, *, key=None, reverse=False: 0, 'list.sort'),
    (lambda object: 0, 'memoryview'),
    (lambda self, protocol, /: 0, 'object.__reduce_ex__'),
    (lambda self, name, value, /: 0, 'object.__setattr__'),
    (lambda file, mode='r', buffering=-1, encoding=None, errors=None, newline=None, closefd=True, opener=None: 0, 'open'),
    (lambda c, /: 0, 'ord'),
    (lambda base, exp, mod=None: 0, 'pow'),
    (lambda *args, sep=' ', end='\n', file=None, flush=False: 0, 'print'),
    (lambda fget=None, fset=None, fdel=None, doc=None: 0, 'property'),
    (lambda sequence, /: 0, 'reversed'),
    (lambda number, ndigits=None: 0, 'round'),
    (lambda obj, name, value, /: 0, 'setattr'),
    (lambda iterable, /, *, key=None, reverse=False: 0, 'sorted'),
    (lambda self, width, fillchar=' ', /: 0, 'str.center str.ljust str.rjust'),
    (lambda self, chars=None, /: 0, 'str.lstrip str.rstrip str.strip'),
    (lambda self, table, /: 0, 'str.translate'),
    (lambda iterable, /, start=0: 0, 'sum'),
)
MODELS = {name: model for model, names in _GROUPS for name in names.split()}
