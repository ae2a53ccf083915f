# 880. What ordinary packages need

## The problem

Of 34 ordinary packages, 13 stopped. To find the kinds of cause, we wrote 100 short programs, nearly all for a different package from PyPI. Each imports it at its top level, uses it on both sides of a hop,
and is compared with CPython 3.11.7. All were installed in one environment, so a package also met its optional neighbours. Release 0.3's library passed 50. The goal is 90, and **it has not been reached**.

## The survey

The last run passed 70. It came before the last fixes, which have been compiled but not run.

| result | programs |
|---|---|
| passed before and after (48) | arrow, attrs, barcode, bidict, cachetools, croniter, dataclasses_json, dateutil, dateutil_tz, decorator, fastjsonschema, humanize, icalendar, inflection, isodate, itsdangerous, jsonpatch, jwt, marshmallow, mistune, moneyed, more_itertools, num2words, optional, parsedatetime, prettytable, pybreaker, pydash, pygments, pytz, qrcode, retrying, schema, semver, shortuuid, sortedcontainers, sqlparse, stdnum, tablib, tabulate, toml, tomlkit, toolz, transitions, unidecode, voluptuous, workalendar, yaml |
| pass now (22) | backoff, box, charset_normalizer, dacite, defusedxml, deprecated, email_validator, furl, holidays, idna, jmespath, markdown, markdown_it, openpyxl, prices, pycountry, pyparsing, simplejson, slugify, tenacity, validators, xlsxwriter |
| stopped at importing our new `ast`, which assigned to a class of the library. Fixed since. | cerberus, deepdiff, inflect, jinja2, lark, mako, packaging, petl, simpleeval. Of these, jinja2 and packaging had passed before. |
| stopped at something else that has been fixed since | bleach and html5lib (`register_error`), bs4 and chardet (`codecs.lookup` of EUC-KR), faker (`locale.normalize`), phonenumbers (49 MB of modules), pypdf (the signature of `object.__init__`), xmltodict (`os.environ` in `xml.sax`, which we had broken) |
| compile text in an agent | babel's dates, cattrs, jinja2 with a template made in `main`, jsonpath-ng, and after its defaults, networkx |
| use the host's name, or chance, at a top level | boltons, glom, rich, and structlog if rich is installed |
| others | an 8-bit body in `email` (surrogates), mpmath (a module's `__class__`), pint (BLAKE2), schwifty (`files()` is no `Path`) |

## Choices

| need | options | chosen |
|---|---|---|
| a C extension in a `try` | Search the source for a guarded import, as before, which misses imports through several modules and by computed names. Or raise `ModuleNotFoundError` always. | Raise it, and have the report say `Unsupported` if nothing catches it. |
| `ast` | A native over the compiler's parser would not link on a node of 0.3. A parser of literals alone would not serve simpleeval or inflect. | A parser of expressions in Python. On 150,000 random texts, of which 35,349 were valid, it gave CPython's tree and positions, or also a `SyntaxError`, or refused. The first run had 44 differences, all an indent after a leading backslash. |
| files over 256 KiB | A larger limit needs a stack of gigabytes. | An installed file may have 4 MiB if it has no more tokens than a small one could. We did not foresee that phonenumbers would then ship all its maps, so a large file ships only if an import names it. |
| data over 16 MiB | Guess which files are needed, or compress. | Compress. pycountry and babel's numbers then ran. |
| a private copy of a standard module | Share the one module, whose changes would then leak. | Compile it again under another name, once. |
| surrogates | Strings cannot hold them. | A range of them in an installed literal is taken for part of a pattern, and keeps its escapes, which `re` reads alike. This is a guess about the literal's use. |

The largest kind that remains is text that is compiled in an agent. It needs a compiler at the place, or an interpreter of syntax trees.
