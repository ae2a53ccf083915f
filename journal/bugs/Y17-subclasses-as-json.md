# Y17. A result or a row ignored what a subclass of `dict` or `list` said that it held

**How it showed.** A dict that sorts its `items()` was returned unsorted, and a list that hides its cancelled lines was stored with them.

An independent review of the language reported this bug before the round of fixes.

**Cause.** The encoder of results and rows took the plain value inside the instance, while `json.dumps` asks the class.

**Fix.** There is now one rule. When the writer meets a container whose class has its own `items` or `__iter__`, the encoder asks the prelude for a plain copy
(`_json_data`), and writes that.

**Test.** `tests/agents/subclasses_as_json.py`, and the case `language:result-of-subclass`.

**Cost.** A result or a row that holds such a container, an `OrderedDict` included, is walked in Python and uses more fuel.
