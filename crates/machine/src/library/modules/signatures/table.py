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
_GROUPS = (
    (lambda : 0, 'abc.get_cache_token contextvars.copy_context csv.list_dialects decimal.getcontext re.Match re.Pattern struct._clearcache '
     'unicodedata.UCD weakref.CallableProxyType weakref.ProxyType '),
    (lambda arraytype, typecode, mformat_code, items, /: 0, 'array._array_reconstructor'),
    (None, 'array.array binascii.b2a_hex binascii.hexlify cmath.log collections.OrderedDict collections.OrderedDict.clear '
     'collections.OrderedDict.copy collections.OrderedDict.items collections.OrderedDict.keys collections.OrderedDict.pop '
     'collections.OrderedDict.update collections.OrderedDict.values collections._tuplegetter collections.defaultdict '
     'collections.defaultdict.copy collections.deque collections.deque.append collections.deque.appendleft '
     'collections.deque.clear collections.deque.copy collections.deque.count collections.deque.extend '
     'collections.deque.extendleft collections.deque.index collections.deque.insert collections.deque.pop '
     'collections.deque.popleft collections.deque.remove collections.deque.reverse collections.deque.rotate '
     'contextvars.Context contextvars.Context.run contextvars.ContextVar contextvars.ContextVar.get contextvars.Token '
     'csv.Dialect csv.field_size_limit csv.reader csv.register_dialect csv.writer datetime.date datetime.date.ctime '
     'datetime.date.fromisocalendar datetime.date.fromisoformat datetime.date.fromordinal datetime.date.isocalendar '
     'datetime.date.isoformat datetime.date.isoweekday datetime.date.replace datetime.date.strftime datetime.date.timetuple '
     'datetime.date.today datetime.date.toordinal datetime.date.weekday datetime.datetime datetime.datetime.astimezone '
     'datetime.datetime.combine datetime.datetime.ctime datetime.datetime.date datetime.datetime.dst '
     'datetime.datetime.fromisoformat datetime.datetime.fromtimestamp datetime.datetime.isoformat datetime.datetime.replace '
     'datetime.datetime.strptime datetime.datetime.time datetime.datetime.timestamp datetime.datetime.timetuple '
     'datetime.datetime.timetz datetime.datetime.tzname datetime.datetime.utcfromtimestamp datetime.datetime.utcnow '
     'datetime.datetime.utcoffset datetime.datetime.utctimetuple datetime.time datetime.time.dst datetime.time.fromisoformat '
     'datetime.time.isoformat datetime.time.replace datetime.time.strftime datetime.time.tzname datetime.time.utcoffset '
     'datetime.timedelta datetime.timedelta.total_seconds datetime.timezone datetime.timezone.dst datetime.timezone.fromutc '
     'datetime.timezone.tzname datetime.timezone.utcoffset datetime.tzinfo datetime.tzinfo.dst datetime.tzinfo.fromutc '
     'datetime.tzinfo.tzname datetime.tzinfo.utcoffset functools._lru_cache_wrapper functools._lru_cache_wrapper.cache_clear '
     'functools._lru_cache_wrapper.cache_info functools.cmp_to_key functools.partial functools.reduce io.BufferedRWPair.close '
     'io.BufferedRWPair.flush io.BufferedRWPair.isatty io.BufferedRWPair.peek io.BufferedRWPair.read io.BufferedRWPair.read1 '
     'io.BufferedRWPair.readable io.BufferedRWPair.readinto io.BufferedRWPair.readinto1 io.BufferedRWPair.writable '
     'io.BufferedRWPair.write io.BufferedRandom.close io.BufferedRandom.detach io.BufferedRandom.fileno '
     'io.BufferedRandom.flush io.BufferedRandom.isatty io.BufferedRandom.readable io.BufferedRandom.seekable '
     'io.BufferedRandom.tell io.BufferedRandom.writable io.BufferedReader.close io.BufferedReader.detach '
     'io.BufferedReader.fileno io.BufferedReader.flush io.BufferedReader.isatty io.BufferedReader.readable '
     'io.BufferedReader.seekable io.BufferedReader.tell io.BufferedWriter.close io.BufferedWriter.detach '
     'io.BufferedWriter.fileno io.BufferedWriter.flush io.BufferedWriter.isatty io.BufferedWriter.seekable '
     'io.BufferedWriter.tell io.BufferedWriter.writable itertools._grouper itertools._tee_dataobject itertools.chain '
     'itertools.islice itertools.product itertools.repeat itertools.zip_longest math.hypot math.log operator.attrgetter '
     'operator.itemgetter operator.methodcaller re.Match.group struct.Struct struct.Struct.pack struct.Struct.pack_into '
     'struct.pack struct.pack_into thread.RLock thread.RLock.acquire thread.RLock.release time.asctime time.clock_getres '
     'time.clock_gettime time.clock_gettime_ns time.clock_settime time.clock_settime_ns time.ctime time.get_clock_info '
     'time.gmtime time.localtime time.mktime time.monotonic time.monotonic_ns time.perf_counter time.perf_counter_ns '
     'time.process_time time.process_time_ns time.pthread_getcpuclockid time.sleep time.strftime time.strptime '
     'time.thread_time time.thread_time_ns time.time time.time_ns time.tzset types.GenericAlias unicodedata.UCD.decimal '
     'unicodedata.UCD.digit unicodedata.UCD.name unicodedata.UCD.numeric unicodedata.decimal unicodedata.digit '
     'unicodedata.name unicodedata.numeric weakref.ReferenceType zoneinfo.ZoneInfo zoneinfo.ZoneInfo.clear_cache '
     'zoneinfo.ZoneInfo.dst zoneinfo.ZoneInfo.from_file zoneinfo.ZoneInfo.fromutc zoneinfo.ZoneInfo.no_cache '
     'zoneinfo.ZoneInfo.tzname zoneinfo.ZoneInfo.utcoffset '),
    (lambda data, /, *, strict_mode=False: 0, 'binascii.a2b_base64'),
    (lambda hexstr, /: 0, 'binascii.a2b_hex binascii.unhexlify'),
    (lambda data, header=False: 0, 'binascii.a2b_qp'),
    (lambda data, /: 0, 'binascii.a2b_uu'),
    (lambda data, /, *, newline=True: 0, 'binascii.b2a_base64'),
    (lambda data, quotetabs=False, istext=True, header=False: 0, 'binascii.b2a_qp'),
    (lambda data, /, *, backtick=False: 0, 'binascii.b2a_uu'),
    (lambda data, crc=0, /: 0, 'binascii.crc32'),
    (lambda data, crc, /: 0, 'binascii.crc_hqx'),
    (lambda a, x, lo=0, hi=None, *, key=None: 0, 'bisect.bisect_left bisect.bisect_right bisect.insort_left bisect.insort_right'),
    (lambda data=b'', /, *, digest_size=64, key=b'', salt=b'', person=b'', fanout=1, depth=1, leaf_size=0, node_offset=0, node_depth=0, inner_size=0, last_node=False, usedforsecurity=True: 0, 'blake2.blake2b'),
    (lambda data=b'', /, *, digest_size=32, key=b'', salt=b'', person=b'', fanout=1, depth=1, leaf_size=0, node_offset=0, node_depth=0, inner_size=0, last_node=False, usedforsecurity=True: 0, 'blake2.blake2s'),
    (lambda z, /: 0, 'cmath.acos cmath.acosh cmath.asin cmath.asinh cmath.atan cmath.atanh cmath.cos cmath.cosh cmath.exp cmath.isfinite '
     'cmath.isinf cmath.isnan cmath.log10 cmath.phase cmath.polar cmath.sin cmath.sinh cmath.sqrt cmath.tan cmath.tanh '),
    (lambda a, b, *, rel_tol=1e-09, abs_tol=0.0: 0, 'cmath.isclose math.isclose'),
    (lambda r, phi, /: 0, 'cmath.rect'),
    (lambda mapping, iterable, /: 0, 'collections._count_elements'),
    (lambda name: 0, 'csv.get_dialect csv.unregister_dialect'),
    (lambda prec=None, rounding=None, Emin=None, Emax=None, capitals=None, clamp=None, flags=None, traps=None: 0, 'decimal.Context'),
    (lambda value='0', context=None: 0, 'decimal.Decimal'),
    (lambda ctx=None, **kwargs: 0, 'decimal.localcontext'),
    (lambda context, /: 0, 'decimal.setcontext'),
    (lambda string=b'', *, usedforsecurity=True: 0, 'hashlib.md5 hashlib.openssl_md5 hashlib.openssl_sha1 hashlib.openssl_sha224 hashlib.openssl_sha256 '
     'hashlib.openssl_sha384 hashlib.openssl_sha3_224 hashlib.openssl_sha3_256 hashlib.openssl_sha3_384 '
     'hashlib.openssl_sha3_512 hashlib.openssl_sha512 hashlib.openssl_shake_128 hashlib.openssl_shake_256 hashlib.sha1 '
     'hashlib.sha224 hashlib.sha256 hashlib.sha384 hashlib.sha3_224 hashlib.sha3_256 hashlib.sha3_384 hashlib.sha3_512 '
     'hashlib.sha512 hashlib.shake_128 hashlib.shake_256 '),
    (lambda hash_name, password, salt, iterations, dklen=None: 0, 'hashlib.pbkdf2_hmac'),
    (lambda password, *, salt=None, n=None, r=None, p=None, maxmem=0, dklen=64: 0, 'hashlib.scrypt'),
    (lambda heap, /: 0, 'heapq._heapify_max heapq._heappop_max heapq.heapify heapq.heappop'),
    (lambda heap, item, /: 0, 'heapq._heapreplace_max heapq.heappush heapq.heappushpop heapq.heapreplace'),
    (lambda reader, writer, buffer_size=8192, /: 0, 'io.BufferedRWPair'),
    (lambda raw, buffer_size=8192: 0, 'io.BufferedRandom io.BufferedReader io.BufferedWriter'),
    (lambda initial_bytes=b'': 0, 'io.BytesIO'),
    (lambda file, mode='r', closefd=True, opener=None: 0, 'io.FileIO'),
    (lambda decoder, translate, errors='strict': 0, 'io.IncrementalNewlineDecoder'),
    (lambda initial_value='', newline='\n': 0, 'io.StringIO'),
    (lambda buffer, encoding=None, errors=None, newline=None, line_buffering=False, write_through=False: 0, 'io.TextIOWrapper'),
    (lambda file, mode='r', buffering=-1, encoding=None, errors=None, newline=None, closefd=True, opener=None: 0, 'io.open'),
    (lambda path: 0, 'io.open_code'),
    (lambda encoding, stacklevel=2, /: 0, 'io.text_encoding'),
    (lambda iterable, /: 0, 'itertools._tee itertools.cycle itertools.pairwise'),
    (lambda iterable, func=None, *, initial=None: 0, 'itertools.accumulate'),
    (lambda iterable, r: 0, 'itertools.combinations itertools.combinations_with_replacement'),
    (lambda data, selectors: 0, 'itertools.compress'),
    (lambda start=0, step=1: 0, 'itertools.count'),
    (lambda predicate, iterable, /: 0, 'itertools.dropwhile itertools.takewhile'),
    (lambda function, iterable, /: 0, 'itertools.filterfalse itertools.starmap'),
    (lambda iterable, key=None: 0, 'itertools.groupby'),
    (lambda iterable, r=None: 0, 'itertools.permutations'),
    (lambda iterable, n=2, /: 0, 'itertools.tee'),
    (lambda x, /: 0, 'math.acos math.acosh math.asin math.asinh math.atan math.atanh math.cbrt math.ceil math.cos math.cosh math.degrees '
     'math.erf math.erfc math.exp math.exp2 math.expm1 math.fabs math.floor math.frexp math.gamma math.isfinite math.isinf '
     'math.isnan math.lgamma math.log10 math.log1p math.log2 math.modf math.radians math.sin math.sinh math.sqrt math.tan '
     'math.tanh math.trunc math.ulp '),
    (lambda y, x, /: 0, 'math.atan2'),
    (lambda n, k, /: 0, 'math.comb'),
    (lambda x, y, /: 0, 'math.copysign math.fmod math.nextafter math.pow math.remainder'),
    (lambda p, q, /: 0, 'math.dist'),
    (lambda n, /: 0, 'math.factorial math.isqrt'),
    (lambda seq, /: 0, 'math.fsum'),
    (lambda *integers: 0, 'math.gcd math.lcm'),
    (lambda x, i, /: 0, 'math.ldexp'),
    (lambda n, k=None, /: 0, 'math.perm'),
    (lambda iterable, /, *, start=1: 0, 'math.prod'),
    (lambda a, /: 0, 'operator.abs operator.index operator.inv operator.invert operator.neg operator.not_ operator.pos operator.truth'),
    (lambda a, b, /: 0, 'operator.add operator.and_ operator.concat operator.contains operator.countOf operator.delitem operator.eq '
     'operator.floordiv operator.ge operator.getitem operator.gt operator.iadd operator.iand operator.iconcat '
     'operator.ifloordiv operator.ilshift operator.imatmul operator.imod operator.imul operator.indexOf operator.ior '
     'operator.ipow operator.irshift operator.is_ operator.is_not operator.isub operator.itruediv operator.ixor operator.le '
     'operator.lshift operator.lt operator.matmul operator.mod operator.mul operator.ne operator.or_ operator.pow '
     'operator.rshift operator.sub operator.truediv operator.xor '),
    (lambda obj, /, *args, **kwargs: 0, 'operator.call'),
    (lambda obj, default=0, /: 0, 'operator.length_hint'),
    (lambda a, b, c, /: 0, 'operator.setitem'),
    (lambda format, /: 0, 'struct.calcsize'),
    (lambda format, buffer, /: 0, 'struct.iter_unpack struct.unpack'),
    (lambda format, /, buffer, offset=0: 0, 'struct.unpack_from'),
    (lambda chr, /: 0, 'unicodedata.bidirectional unicodedata.category unicodedata.combining unicodedata.decomposition '
     'unicodedata.east_asian_width unicodedata.mirrored '),
    (lambda form, unistr, /: 0, 'unicodedata.is_normalized unicodedata.normalize'),
    (lambda name, /: 0, 'unicodedata.lookup'),
    (lambda dct, key, /: 0, 'weakref._remove_dead_weakref'),
    (lambda object, /: 0, 'weakref.getweakrefcount weakref.getweakrefs'),
    (lambda object, callback=None, /: 0, 'weakref.proxy'),
    (lambda data, value=1, /: 0, 'zlib.adler32'),
    (lambda data, /, level=-1, wbits=15: 0, 'zlib.compress'),
    (lambda level=-1, method=8, wbits=15, memLevel=8, strategy=0, zdict=None: 0, 'zlib.compressobj'),
    (lambda data, value=0, /: 0, 'zlib.crc32'),
    (lambda data, /, wbits=15, bufsize=16384: 0, 'zlib.decompress'),
    (lambda wbits=15, zdict=b'': 0, 'zlib.decompressobj'),
)
OF_MODULES = {name: model for model, names in _GROUPS for name in names.split()}
