"""The expressions of generated programs, as data. To cover another operation, add a line here.

In a form, `$int` is a hole for an expression of that kind. `$int/n` and `$int/s` may also use the
variable that the form binds: `n` is an int and `s` a str. `$int!` is a variable, for use in f-strings,
which cannot nest quotes.

Every form must give the same result in any correct implementation. So a set is only seen sorted, a float
(which may be NaN) is never searched for in a container, and a dict is copied before code that could
change it runs during its iteration. Counts and exponents are `$small`, which bounds the size of values.
"""

BOUND_VARIABLES = {"n": "int", "s": "str"}

# The kinds that variables have. `ints` and `strs` are lists, `pair` is (int, str), `table` maps str to int.
PRINTABLE = ["int", "float", "bool", "str", "bytes", "ints", "strs", "pair", "table"]
STORABLE = PRINTABLE + ["set"]


def split(text):
    """The forms in a text, which are separated by semicolons or line ends."""
    return [form.strip() for form in text.replace("\n", ";").split(";") if form.strip()]


LEAVES = {
    "small": split("0; 1; 2; 3"),
    "index": split("0; 0; 0; 1; 1; -1; -1; -2; 2; 5"),
    "bound": split("None; None; 0; 1; 2; 4; -1; -3; 99; -99"),
    "step": split("None; 1; 2; -1; -2; 3"),
    "shift": split("0; 1; 5; 31; 32; 62; 63; 64; 70"),
    "width": split("0; 1; 4; 7; 10"),
    "flag": split("True; False"),
    "word": split("""'a'; 'b'; 'ab'; 'é'; ' '; ','; 'key'; 'A'; '1'"""),
    "compare": split("<; <=; ==; !=; >; >="),
    "arithmetic": split("+; +; -; -; *; *; //; %"),
    "bitwise": split("&; |; ^"),
    "operator": split("+; -; *; &"),
    "int": split("""
        1; 2; 3; 5; 7; 10; 0; -1; -2; -7; 42; 255; -256; 1000003; 2147483647; -2147483648; 4294967296
        9007199254740993; 4611686018427387904; 9223372036854775807; -9223372036854775808
        18446744073709551616; -123456789012345678901234567
    """),
    "float": split("""
        0.0; -0.0; 0.1; 0.5; 1.0; 1.5; -2.5; 2.675; 3.14159; -7.25; 100.0; 1234567.891; 1e-05; 1e16; -1e22
        0.3; 12.0; 999.9995; 1e308; 5e-324; math.inf
    """),
    "bool": split("True; False"),
    "str": split(r"""
        ''; 'a'; 'abc'; 'banana'; 'Hello, World'; '  two  words '; 'a,b,,c'; '-12'; '3.5'; "it's"; 'key'
        'tab\tline\nend'; 'Éé ß'; '日本😀ab'; 'q"\\'; '\x00\x7f'
    """),
    "bytes": split(r"b''; b'a'; b'ab, AB'; b' 12 '; b'\x00\xff'; b'caf\xc3\xa9'"),
    "ints": split("[]; [7]; [3, 1, 2]; [0, -5, 5, 0]; [1, 2, 3, 4, 5]; [2, 18446744073709551616, -1]"),
    "strs": split("[]; ['a']; ['b', 'ab', '', 'A']; ['é', 'key', 'a']"),
    "pair": split("(0, ''); (1, 'a'); (1, 'b'); (-4, 'key')"),
    "table": split("{}; {'a': 1}; {'b': 2, 'a': -1, 'key': 30}; dict(ab=0, a=5, b=5)"),
    "set": split("set(); {1}; {1, 2, 3}; {0, 2, 5, 7}"),
    "iterable": split("range(3); range(5, 0, -2); (4, 4, 1); b'ab'"),
    "error": split("Problem('made'); Fault(1, 'a'); Problem(); ValueError('made'); KeyError('made')"),
    "action": split("None; None; None; 1; -6; 'close'; Problem('thrown'); KeyError('thrown')"),
    "any": split("None; 1; 2.5; 'a'; b'a'; [1]; (1,); {}; True"),
}

FORMS = {
    "int": split("""
        ($int $arithmetic $int); ($int $arithmetic $int); ($int $arithmetic $int $arithmetic $int)
        ($int + 1); ($int - $small); ($int $bitwise $int); ($int $bitwise $int + $int $bitwise $int)
        (-$int); (~$int); abs($int); ($int << $shift); ($int >> $shift); ($int ** $small); ($bool + $int)
        pow($int, $shift, $int); divmod($int, $int)[$flag]; round($int, -$small); ($int).bit_length()
        int($float); round($float); math.floor($float); math.ceil($float); int(str($int)); int(hex($int), 0)
        math.gcd($int, $int); math.isqrt(abs($int)); min($int, $int); max($int, $int, $int)
        len($str); len($ints); len($table); len($set); len($bytes); ord($str[$index]); $bytes[$index]
        $str.find($word, $bound); $str.rfind($word, $bound, $bound); $str.count($word); $pair[0]
        $ints[$index]; $ints.count($int); $ints.index($small); $ints.pop(); sum($iterable); sum($set)
        max($iterable, default=$int); min($iterable, key=lambda n: $int/n, default=0)
        next(iter($iterable), $int); $table[$word]; $table.get($str, $int); $table.pop($word, $int)
        $table.setdefault($word, $small); sum($table.values()); Counter($str)[$word]
        int.from_bytes($bytes[:9], 'little', signed=$flag); (lambda n: $int/n)($int)
        (lambda s, *, n=$int: $int/n + $int/s)($str); $object.method($int); $object.size; $object.n
    """),
    "float": split("""
        ($float $arithmetic $float); ($float $arithmetic $int); ($int $arithmetic $float); ($int / $int)
        ($float / $float); (-$float); abs($float); float($int); float(repr($float)); round($float, $index)
        min($float, $float); max($float, $float); math.sqrt(abs($float)); math.fmod($float, $float)
        math.copysign($float, $int); math.modf($float)[$flag]; sum([$float, $float], $int)
        divmod($float, $float)[$flag]
    """),
    "bool": split("""
        ($int $compare $int); ($int $compare $int); ($int $compare $int $compare $int); ($int % 2 == 0)
        ($float $compare $float); ($int $compare $float); ($str $compare $str); ($bytes $compare $bytes)
        ($ints $compare $ints); ($pair $compare $pair); ($set $compare $set); ($table == $table)
        (not $any); bool($any); ($any is None); ($bool and not $bool or $bool); ($bool $bitwise $bool)
        ($int in $iterable); ($int not in $set); ($word in $str); ($str in $table); ($str not in $strs)
        $str.startswith($word); $str.endswith(($word, $str)); $str.isalpha(); $str.isdigit(); $str.islower()
        $str.istitle(); $str.isspace(); $set.isdisjoint($ints); math.isnan($float); ($float).is_integer()
        any($bool/n for n in $iterable); all($bool/s for s in $strs); isinstance($any, (int, str))
        ($int in $object); (not $object); bool($object == $object); ($object in [$int, $object])
    """),
    "str": split("""
        ($str + $str); ($str * $small); $str[$index]; $str[$bound:$bound]; $str[$bound:$bound:$step]
        $str.upper(); $str.lower(); $str.title(); $str.capitalize(); $str.swapcase(); $str.strip()
        $str.lstrip($str); $str.rstrip($word); $str.replace($word, $word); $str.replace('', $word, $small)
        $str.center($width, '*'); $str.ljust($width); $str.rjust($width, 'é'); $str.zfill($width)
        $str.removeprefix($word); $str.partition($word)[$index]; $str.rpartition($word)[$index]
        $word.join($strs); ''.join(reversed($str)); $strs[$index]; $pair[1]; max($strs, key=len, default='')
        str($any); repr($any); ascii($any); type($any).__name__; chr($int % 95 + 32); hex($int); bin($int)
        format($int, '$int_spec'); format($float, '$float_spec'); format($str, '$str_spec')
        f'{$int!:$int_spec}'; f'{$float!:$float_spec}'; f'{$str!!r:$str_spec}|{$ints!}'; f'{$pair! = }'
        f'{$int! $arithmetic $int!:>{$width}}'; '{1:$str_spec}{0!r}'.format($any, $str)
        ('$int_percent' % $int); ('$float_percent' % $float); ('%5s|%-4r' % $pair); ('%(a)s' % $table)
        $bytes.hex(); $bytes.decode('utf-8', 'replace'); hashlib.sha256($bytes).hexdigest()[:8]
        json.dumps([$table, $pair, $float, $bool], sort_keys=$flag); f'{$object_name(1)}'
    """),
    "bytes": split("""
        ($bytes + $bytes); ($bytes * $small); $bytes[$bound:$bound:$step]; $str.encode(); $bytes.upper()
        $bytes.strip(); $bytes.replace(b'a', b'xy'); bytes(n % 256 for n in $iterable)
        ($int % 65536).to_bytes(3, 'big'); b'-'.join($bytes.split()); bytes.fromhex($bytes.hex())
    """),
    "ints": split("""
        [$int, $int]; [$int, *$iterable]; ($ints + $ints); ($ints * $small); $ints[$bound:$bound:$step]
        list($iterable); sorted($iterable, reverse=$flag); sorted($set); $ints.copy(); list($table.values())
        sorted($iterable, key=lambda n: $int/n); [$int/n for n in $iterable]; [$int/s for s in $strs]
        [n for n in $iterable if $bool/n]; [$int/n for s in $strs[:2] for n in range(len(s) % 3)]
        [f() for f in [lambda: $int/n for n in range(2)]]; list(deque($iterable, $small))
        json.loads(json.dumps($ints, indent=$small))
    """),
    "strs": split("""
        [$str, $str]; ($strs + $strs); $strs[$bound:$bound:$step]; $str.split(); $str.split($word, $index)
        $str.rsplit(None, $small); $str.splitlines($flag); list($str[:6]); sorted($strs); list($table)
        sorted($strs, key=lambda s: $int/s, reverse=$flag); [$str/s for s in $strs if $bool/s]
        [$str/n for n in $iterable]; list(map(str, $ints)); sorted($table.keys() $bitwise $table.keys())
        [s for s, n in Counter($str).most_common($small)]
    """),
    "pair": split("""
        ($int, $str); ($int, $str); max($pair, $pair); ($pair + $pair)[2:]; (*$pair[:1], $str)
        next(enumerate($strs, $int), $pair); min(zip($iterable, $str), default=$pair)
    """),
    "table": split("""
        {$word: $int, $word: $int}; {**$table, $word: $int}; ($table | $table); $table.copy()
        dict($table, key=$int); dict(zip('abc', $iterable)); dict.fromkeys($str[:3], $int)
        {s: $int/n for s, n in list($table.items()) if $bool/s}; dict(sorted($table.items()))
        dict(Counter($str[:4]) + Counter($table)); json.loads(json.dumps($table))
    """),
    "set": split("""
        {$int % 9, $int % 9}; {$int/n % 9 for n in $iterable}; ($set $bitwise $set); ($set - $set)
        $set.union(range($small)); $set.intersection($ints); $set.difference($ints); $set.copy()
    """),
    "iterable": split("""
        $ints; $ints; tuple($ints); reversed($ints); range($index, $width); range($width)[$bound:$bound:$step]
        ($int/n for n in $iterable); map(lambda n: $int/n, $iterable); filter(None, $iterable)
        filter(lambda n: $bool/n, $iterable); map(max, $iterable, $iterable); $bytes[:4]
    """),
    "error": split("Problem($str); Fault($int, $pair)"),
    "any": split("""
        $int; $float; $bool; $str; $bytes; $ints; $strs; $pair; $table; $object; sorted($set)
        ($any, $any); [$any]; {$word: $any}; Record($int, $str); (Record($int, $str) $compare Record(*$pair))
    """),
}

# Uses of the special methods. A class defines only some of them, so these often end in a TypeError.
OBJECT_FORMS = split("""
    ($object $operator $object); ($object $operator $object); ($object $operator $int); (-$object)
    ($int $operator $object); ($object $compare $object); ($int $compare $object); max($object, $object)
    ([$object] $compare [$object]); $object[$int]; $object($int); len($object); ('%s' % ($object,))
""")

# Forms that give whichever kind stands for KIND.
GENERIC_FORMS = split("($KIND if $bool else $KIND); ($KIND or $KIND); ($KIND and $KIND)")

# Forms that usually fail, to check the type of the error and what was evaluated before it.
MISTAKES = split("""
    ($int + $str); ($str - $str); ($ints + $pair); ($ints < $str); ($float & $int); (-$str); len($int)
    ($int // 0); ($float % 0); ($int << -1); $ints[99]; $str[$float]; $table[$ints]; $table['absent']
    ($any).absent; undefined_name; int($str); float($str); max([]); chr(-1); $pair($int); abs($int, $int)
    sorted([$int, $str]); $word.join($ints); $str.index('absent'); $bytes.decode('ascii'); {$ints}
    ('%d' % $str); format($str, 'd'); format($float, 'x'); math.sqrt(-1); json.loads('[' + $word)
    range($float); bytes([$int]); $set.remove(99); Record($int); dict($ints); $ints[::0]
""")

# Each of these is spelled by choosing one entry from each of its lists.
ALIGNMENT = ["", "", "", "<", ">", "^", "*<", "é^", "0>"]
SIGN = ["", "", "", "+", "-", " "]
WIDTH = ["", "", "1", "6", "11"]
PRECISION = ["", "", ".0", ".1", ".3", ".12"]
PERCENT_FLAGS = ["", "", "-", "0", "+", " ", "#", "+0", "#0"]
SPELLINGS = {
    "int_spec": [
        ALIGNMENT + ["=", "_="],
        SIGN,
        ["", "", "#", "0", "#0"],
        WIDTH,
        ["", "d", ",", "_", "x", "X", "_x", "b", "o", ".1f", "e"],
    ],
    "float_spec": [
        ALIGNMENT + ["="],
        SIGN,
        ["", "", "", "#", "0"],
        WIDTH,
        ["", "", ",", "_"],
        PRECISION,
        ["", "f", "f", "e", "E", "g", "G", "%"],
    ],
    "str_spec": [ALIGNMENT, WIDTH, PRECISION, ["", "s"]],
    "int_percent": [["%"], PERCENT_FLAGS, WIDTH, PRECISION, list("dixXos")],
    "float_percent": [["%"], PERCENT_FLAGS, WIDTH, PRECISION, list("feEgGrd")],
}
