# 1042. Parameters across releases

## The problem

A program carries the library of the release that built it, and any of three releases' drivers may run its statement. A list of dicts had two meanings (DN5), an old program's floats got a new one (BK10), and an old node accepted what it should refuse (BK16).

## What a list of dicts is

"JSON wherever both parse" would change `array_column || $1`, which parses both ways too. So the server's own inference decides. Where it infers neither, JSON and the array give the same result unless the list is joined or indexed. A statement that may do that raises `TypeError`, except where the list only goes to a function that takes any type.

## How an old node is kept from getting it wrong

| option | |
|---|---|
| The library asks for the cluster's format, and refuses such lists until `finalize`. | It would refuse them on a cluster that is wholly upgraded, and in the many statements that old nodes get right. |
| A new OID. | An old driver leaves the type open and sends the text, which is how BK16 came about. |
| **A line before the text.** | Chosen. An empty line is white space to the server. A sentence makes it refuse the text as an array, and quote the sentence. Release 0.4's driver skips it when it sends JSON. The new driver reads it as the mark of a new program. |

Programs of 0.3 and 0.4 send the same floats, so only the program can tell them apart. The leader looks at it. A statement that goes to another place ends in a few characters of white space instead.

## What is left

A node of 0.3 still takes a bare `str` or `None` for JSON in a read (KB12). It sends every OID that it does not know as an open type, so no encoding fails only for JSON. The library would have to refuse every `str` until `finalize`.
