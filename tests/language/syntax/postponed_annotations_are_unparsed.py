from __future__ import annotations


class Spelled:
    sum: 1+2
    arithmetic: (a+b)*c-(d-e)//(f@g)%h<<(i>>j)&(k^l)|(m|n)
    powers: (-a)**(-b)**c + (a**b)**c + -(a**b) + ~(+a)
    logic: not(a and(b or c))or(not d)==e
    chain: a<b<=(c>d)is not e not in(f|g)
    choice: (a if b else c)if(d if e else f)else(g if h else i)
    lambdas: [lambda:0, lambda a,/,b=1,*c,d,e=2,**f:(a,b), lambda*,a:a, lambda*a:a, lambda**a:(lambda:a)]
    displays: [(), (a,), (a,*b), {a,b}, {}, {a:b,**c|d,**(e or f)}, [*(a or b)]]
    comprehensions: [[a for a,b in c if d if(e if f else g)for h in(i or j)], {a for a in b}, {a:b for(a)in(b,c)}]
    calls: f(a for a in b)((a for a in b),c)(*a,b=c,**d)(e=1,*f)()
    items: a[b:c,::d,:,e:][f,][()][*g][(h,i):j][lambda:0]
    attributes: (1).real + 1.5.real + (a+b).c + "a".b + None.a + (-1).real
    numbers: [0x10, 1_000, 0o7, 1e3, 1.50, 1e-7, 1e22, 1e999, 2J, 1e999j, 0xFFFFFFFFFFFFFFFFFF, True, ...]
    strings: ["a", 'b' "c", "it's", "\"'", "\n\x00\\", r"\d", u"u", "é\u200b", b"a\xff'", """a
b"""]
    formatted: [f"{a}", f"{{{a!r:>{b}}}}" "c", f"{a = }", f"{a=:3}", f"{ {1:2}[1]}", f"{'x'}", f"{(lambda:0)}{a,b}", f""]
    lines: (
        a  # a comment
        + b
    )


def function(*args: *Ts, key: "Later"|None = None) -> -1: ...


for name, text in {**Spelled.__annotations__, **function.__annotations__}.items():
    print(name, text)
