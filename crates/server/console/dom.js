// Builds elements. A string only ever becomes a text node or an attribute's value, and the page's
// policy makes the browser refuse `innerHTML`, so nothing that an agent says can become markup.

const SVG = "http://www.w3.org/2000/svg";
const RIGHT_TO_LEFT = String.raw`[\u0590-\u08ff\u200f\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
/** Such words with the spaces between them, or one character that would turn round the text after it. */
const TURNING = new RegExp(String.raw`(${RIGHT_TO_LEFT}(?:[ \u200c\u200d]*${RIGHT_TO_LEFT})*|[\u202a-\u202e\u2066-\u2069])`, "u");

/** `h("a.quiet", {href}, "text")`. Children that are null or false are left out. */
export function h(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  const isCode = tag === "code" || tag === "pre";
  return build(document.createElement(tag), classes, isCode ? contents.map(inOrder) : contents);
}

/** For a value or a line of code: right-to-left words read as they should, and move no quote, comma or number. */
export function inOrder(text) {
  if (typeof text !== "string") return text;
  return text.split(TURNING).flatMap((piece, at) => (at % 2 === 1 ? [h("bdi", piece)] : piece ? [piece] : []));
}

/** For Waypoint's own messages, which put commands and names in backticks. */
export function prose(text) {
  return text.split(/`([^`]+)`/).map((piece, at) => (at % 2 === 1 ? h("code", piece) : piece));
}

export function svg(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS(SVG, tag), classes, contents);
}

function build(element, classes, contents) {
  if (classes.length > 0) element.classList.add(...classes);
  const attributes = contents[0]?.constructor === Object ? contents.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (isPresent(value)) element.setAttribute(name, value);
  }
  for (const child of contents.flat(Infinity).filter(isPresent)) element.append(child);
  return element;
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

/**
 * Makes `parent` hold `children`, touching only what differs, so that a refresh keeps the reader's
 * focus, selection and scrolling. Elements that stay keep their first listeners, so a listener must
 * take what it needs from the event.
 */
export function fill(parent, ...children) {
  patchChildren(parent, h("div", children));
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((node, index) => {
    const present = old.childNodes[index];
    if (!present) old.append(node);
    else if (present.nodeName !== node.nodeName) present.replaceWith(node);
    else if (!present.isEqualNode(node)) patch(present, node);
  });
}

function patch(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  patchChildren(old, fresh);
}

export function card(selector, title, aside, ...body) {
  return h(`section.card${selector}`, h("header", h("h2", title), aside), body);
}

/** A heading that starts with `#` is that of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, column, content) =>
    h(headings[column].startsWith("#") ? `${tag}.number` : tag, content);
  return h(
    "table",
    h("thead", h("tr", headings.map((text, column) => cell("th", column, text.replace("#", ""))))),
    h("tbody", rows.map((row) => h("tr", row.map((each, column) => cell("td", column, each))))),
  );
}

/** From `[name, value]` pairs. */
export function facts(pairs) {
  const shown = pairs.filter(isPresent);
  return h("dl.facts", shown.map(([name, value]) => h("div", h("dt", name), h("dd", value))));
}

/** `tone` is `good`, `warn`, `bad` or `plain`. */
export function badge(tone, text) {
  return h(`span.badge.${tone}`, text);
}

export function empty(text) {
  return h("p.empty", text);
}
