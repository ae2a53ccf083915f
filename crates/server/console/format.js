// Numbers and results as people read them. What is not known is a dash, and never a zero.

export const UNKNOWN = "–";

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const ROUGH = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const NAMES_SHOWN_MAX = 6;

export function count(number) {
  return Number.isFinite(number) ? WHOLE.format(number) : UNKNOWN;
}

/** A count that lacks the share of whatever did not answer, if `isPartial`. */
export function atLeast(number, isPartial) {
  return (isPartial ? "≥ " : "") + count(number);
}

export function short(number) {
  return Number.isFinite(number) ? SHORT.format(number) : UNKNOWN;
}

export function plural(number, one, many = `${one}s`) {
  return `${count(number)} ${number === 1 ? one : many}`;
}

export function milliseconds(ms) {
  if (!Number.isFinite(ms)) return UNKNOWN;
  return ms < 1000 ? `${ROUGH.format(ms)} ms` : `${ROUGH.format(ms / 1000)} s`;
}

export function duration(seconds) {
  if (!Number.isFinite(seconds)) return UNKNOWN;
  if (seconds < 1) return milliseconds(Math.max(0, Math.round(1000 * seconds)));
  const whole = Math.round(seconds);
  const [minutes, hours] = [Math.floor(whole / 60), Math.floor(whole / 3600)];
  if (minutes === 0) return `${whole} s`;
  if (hours === 0) return minutes < 10 ? `${minutes} min ${whole % 60} s` : `${minutes} min`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

export function bytes(size) {
  if (size < 1024) return `${size} B`;
  if (size < 1000 * 1024) return `${ROUGH.format(size / 1024)} KiB`;
  return `${ROUGH.format(size / 1024 ** 2)} MiB`;
}

/** The local time of day. */
export function clock(unixMs) {
  return new Date(unixMs).toTimeString().slice(0, 8);
}

/** The local date and time. */
export function dateAndClock(unixMs) {
  return `${new Date(unixMs).toLocaleDateString("sv")} ${clock(unixMs)}`;
}

export function names(list) {
  const shown = list.slice(0, NAMES_SHOWN_MAX).join(", ");
  const rest = list.length - NAMES_SHOWN_MAX;
  return rest > 0 ? `${shown} and ${count(rest)} more` : shown;
}

export function sum(items, measure) {
  return items.reduce((total, item) => total + (measure(item) ?? 0), 0);
}

/**
 * The value under these keys of a valid JSON text, indented, and with its numbers and the order of its keys as they
 * are written there. It stops once it is longer than `charactersMax`.
 */
export function jsonAt(text, path, charactersMax) {
  const tokens = jsonTokens(text);
  const wanted = path.map((key) => JSON.stringify(key));
  const keys = [];
  let previous = null;
  for (let token; (token = tokens.next().value); previous = token) {
    if (opens(token)) keys.push(null);
    else if (closes(token)) keys.pop();
    else if (token === ":") {
      keys[keys.length - 1] = previous;
      const isThere = keys.length === wanted.length && keys.every((key, depth) => key === wanted[depth]);
      if (isThere) return indentValue(tokens, charactersMax);
    }
  }
  return "null";
}

function indentValue(tokens, charactersMax) {
  let [shown, depth, previous] = ["", 0, null];
  for (const token of tokens) {
    if (closes(token)) depth -= 1;
    if (previous === "," || opens(previous) !== closes(token)) shown += "\n" + "  ".repeat(depth);
    if (previous === ":") shown += " ";
    shown += token.startsWith('"') ? JSON.stringify(JSON.parse(token)) : token;
    if (opens(token)) depth += 1;
    if (depth === 0 || shown.length > charactersMax) break;
    previous = token;
  }
  return shown;
}

const opens = (token) => token === "{" || token === "[";
const closes = (token) => token === "}" || token === "]";

/** Strings are scanned by hand, because a pattern for them runs out of stack on a long one. */
function* jsonTokens(text) {
  const pattern = /[{}[\],:"]|[^{}[\],:"\s]+/g;
  for (let match; (match = pattern.exec(text)); ) {
    if (match[0] === '"') {
      let end = pattern.lastIndex;
      while (end < text.length && text[end] !== '"') end += text[end] === "\\" ? 2 : 1;
      pattern.lastIndex = end + 1;
    }
    yield text.slice(match.index, pattern.lastIndex);
  }
}
