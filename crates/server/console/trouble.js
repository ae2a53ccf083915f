// What needs a look: the longest waits by cause, and the launches that have failed.

import { badge, empty, h, table } from "./dom.js";
import { atLeast, duration, plural } from "./format.js";
import { batchLink, launchLink } from "./links.js";

const EXAMPLES_MAX = 3;

export function waitsPanel({ groups, shortages, older_than, unreachable }) {
  const attention = groups.filter((group) => group.needs_attention).length + shortages.length;
  const aside = h("span.soft", `over ${duration(older_than)}`);
  const title = h("h2", "Long waits ", attention > 0 && badge("warn", `${attention} to look at`));
  const where = unreachable.length > 0 ? " at the places that answered" : "";
  const headings = ["Waiting", "#Agents", "#Longest", "Launches"];
  const body =
    groups.length > 0
      ? h("div.scroll", table(headings, groups.map((group) => waitRow(group, unreachable.length > 0))))
      : empty(`No hop is stuck in doubt, and nothing has waited long${where}.`);
  return [h("header", title, aside), ...shortages.map(shortageLine), body];
}

function shortageLine({ node, lacks, places }) {
  const where = places.length === 1 ? places[0] : `${count(places.length)} places`;
  return h("p", h("b.attention", `Launches are refused at ${where}, because ${node} is short of ${lacks}.`));
}

function waitRow({ title, count: agents, wait, needs_attention, advice, examples }, isPartial) {
  return [
    [h(needs_attention ? "b.attention" : "span", title), advice && h("p.soft.advice", advice)],
    atLeast(agents, isPartial),
    `${wait.at_least ? "≥ " : ""}${duration(wait.seconds)}`,
    h("div.examples", examples.slice(0, EXAMPLES_MAX).map(({ batch, id }) => launchLink(batch, id))),
  ];
}

/** `failures` are some of the `total`, each with its `batch`. That of a child has its `agent` too. */
export function failuresPanel({ failures, total, unreachable }) {
  const title = h("h2", "Failures ", total > 0 && badge("bad", atLeast(total, unreachable.length > 0)));
  const aside = total > failures.length && `${plural(failures.length, "is", "are")} listed`;
  const where = unreachable.length > 0 ? " at the places that answered" : "";
  const body =
    total > 0
      ? h("div.scroll", table(["Launch", "Error", "Place", "Batch"], failures.map(failureRow)))
      : empty(`No launch has failed${where}.`);
  return [h("header", title, h("span.soft", aside)), body];
}

function failureRow({ batch, id, agent, type, message, place }) {
  const error = h("span.clipped", { title: `${type}: ${message}` }, h("b", type), " ", message);
  const launch = [launchLink(batch, id), agent && h("span.soft", ` child ${agent}`)];
  return [launch, error, h("span.name", place), batchLink(batch)];
}
