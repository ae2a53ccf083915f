# 151. A float keeps the digits that it had in JSON

## The problem

An agent that changed only `qty` in a row rewrote `1234567890123.4567` beside it as `1234567890123.4568`, and `19.90` as `19.9`.
The documents said that values pass exactly. In the same way `{7: "old", "7": "new"}` was stored with one key twice.

## Options

Only the last was built, so the costs of the others are from reading the code.

- **Remember the row's text, and patch it at `put`.** That misses a value which is copied to another row, sent, or returned.
- **Make every such float an object that holds its text.** An object counts 56 bytes, and arithmetic on it leaves the fast tier.
  One price in ten ends in a zero.
- **Pack the text into the value's seven spare bytes.** That holds 14 characters, so the second example would not fit.
- **Count trailing zeros in one spare byte, and use an object for any other spelling.** Arithmetic reads only a value's tag and
  payload, so no instruction of it changes. A padded float takes one more byte in an image. Only numbers with more digits than a float
  holds, or with an unusual exponent, become objects. A NaN was an object already, so every general path knew of such floats.

Reading needs the float's `repr` to compare with. A text of at most 15 digits is its own `repr`, so most need no conversion.

Keys can collide only in a dict that mixes strings with other keys, or has instances of subclasses among them. The writer notes such a
dict, and the text is then read and written once more. That is the documented rule, `json.loads(json.dumps(v))`, taken literally.

The Python client cannot add a field to a `float`, so there such a number is an instance of a subclass. `type(x) is float` can tell.
