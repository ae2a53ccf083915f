# 882. Text that packages compile

## The problem

jinja2, cattrs, babel and `typing.get_type_hints` write Python source and compile it. An agent has no compiler, so `Template("…")` in `main` was `Unsupported`, and so was every `format_currency`.

## Options

| option | verdict |
|---|---|
| Interpret text in the agent | An earlier attempt did. A tester found 14 ways in which it silently differed from CPython: scopes, locals, closures and class bodies. |
| A compiler at each place | The machine would depend on the compiler, and an image would hold code. |
| Run `main` at the build | It stops at its first argument or table, which is where real programs begin. |
| **Try each statement of the program's own functions, and then its parts, in a machine that is thrown away** | Chosen. It only adds compiled text to the program, so a wrong guess gives `Unsupported`, never another answer. |

Arguments are 1, not `None`, because babel computes with the amount before it compiles its rule for plurals. A first limit of 50 million units for one trial was too small: reading one of babel's locales takes more.

## Cost

A program whose packages compile text does its own work once more at the build, up to 300 million units of fuel. If that finds anything, the top levels run again too. `six` is left out of the test for such packages, since dateutil imports it.
Text that depends on a table or an argument is still refused, and so is all text that the program's own functions give to `eval` or `exec`.
