// A Python file, coloured, with the lines of a stack marked.

import { h, inOrder } from "./dom.js";

/** On each side of the current line. A generated file can have a million. */
const LINES_AROUND_MAX = 1000;
const COLOURED_CHARACTERS_MAX = 200_000;

const KEYWORDS =
  "and as assert break class continue def del elif else except finally for from global if import " +
  "in is lambda nonlocal not or pass raise return try while with yield";
const TOKEN = new RegExp(
  [
    String.raw`(?<comment>#.*)`,
    String.raw`(?<string>"""[^]*?"""|'''[^]*?'''|"(?:\\.|[^"\\\n])*"?|'(?:\\.|[^'\\\n])*'?)`,
    String.raw`\b(?<keyword>${KEYWORDS.replaceAll(" ", "|")})\b`,
    String.raw`\b(?<constant>True|False|None|\d[\w.]*)`,
  ].join("|"),
  "g",
);

/** Lines count from 1. `callers` are those of the other frames in this file. */
export function listing(text, current, callers) {
  const first = Math.max(1, current - LINES_AROUND_MAX);
  const lines = colour(text.replace(/\r\n?/g, "\n").trimEnd());
  return lines.slice(first - 1, current + LINES_AROUND_MAX).map((pieces, offset) => {
    const number = first + offset;
    const mark = number === current ? ".current" : callers.includes(number) ? ".caller" : "";
    const attributes = { "data-line": number, "aria-current": number === current && "location" };
    const code = pieces.map(([kind, piece]) => (kind ? h(`span.${kind}`, inOrder(piece)) : inOrder(piece)));
    return h(`div.line${mark}`, attributes, h("code", code));
  });
}

/** Gives each line as `[kind, text]` pieces. A string can span lines. */
function colour(text) {
  const lines = [[]];
  const add = (kind, piece) =>
    piece.split("\n").forEach((part, index) => {
      if (index > 0) lines.push([]);
      if (part) lines.at(-1).push([kind, part]);
    });
  let done = 0;
  for (const match of text.slice(0, COLOURED_CHARACTERS_MAX).matchAll(TOKEN)) {
    add(null, text.slice(done, match.index));
    add(Object.keys(match.groups).find((kind) => match.groups[kind]), match[0]);
    done = match.index + match[0].length;
  }
  add(null, text.slice(done));
  return lines;
}
