// What needs a look: the longest waits by cause, and the launches that have failed.

import { badge, empty, h, inOrder, prose, table } from "./dom.js";
import { atLeast, count, duration, plural, sum } from "./format.js";
import { batchLink, launchLink } from "./links.js";

const EXAMPLES_MAX = 3;
const QUEUES_MAX = 3;
const OTHER_CAUSES = "(others)";

export function waitsPanel({ groups, queues = [], shortages, older_than, unreachable }) {
  const attention = groups.filter((group) => group.needs_attention).length + shortages.length;
  const aside = h("span.soft", `over ${duration(older_than)}`);
  const title = h("h2", "Long waits ", attention > 0 && badge("warn", `${attention} to look at`));
  const where = unreachable.length > 0 ? " at the places that answered" : "";
  const headings = ["Waiting", "#Agents", "#Longest", "Launches"];
  const body =
    groups.length > 0
      ? h("div.scroll", table(headings, groups.map((group) => waitRow(group, unreachable.length > 0))))
      : empty(`No hop is stuck in doubt, and nothing has waited long${where}.`);
  return [h("header", title, aside), ...shortages.map(shortageLine), body, ...queues.slice(0, QUEUES_MAX).map(queueLine)];
}

function queueLine({ place, agents, seconds }) {
  return h("p.soft", "Work queues at ", h("b", inOrder(place)), `: ${count(agents)} agents, for up to ${duration(seconds)}.`);
}

function shortageLine({ node, lacks, places }) {
  const where = places.length === 1 ? places[0] : `${count(places.length)} places`;
  return h("p", h("b.attention", `Launches are refused at ${where}, because ${node} is short of ${lacks}.`));
}

function waitRow({ title, count: agents, wait, needs_attention, advice, examples }, isPartial) {
  return [
    [h(needs_attention ? "b.attention" : "span", title), advice && h("p.soft.advice", prose(advice))],
    atLeast(agents, isPartial),
    `${wait.at_least ? "≥ " : ""}${duration(wait.seconds)}`,
    h("div.examples", examples.slice(0, EXAMPLES_MAX).map(({ batch, id }) => launchLink(batch, id))),
  ];
}

/** Each of the `groups` has its `batch`. `unlisted` is how many more batches have failures. */
export function failuresPanel({ groups, plans, unlisted, unreachable }, mayRetry) {
  const isPartial = unreachable.length > 0;
  const total = sum(groups, (group) => group.count);
  const agents = `${atLeast(total, isPartial || unlisted > 0)} ${total === 1 ? "agent" : "agents"}`;
  const title = h("h2", "Failures ", total > 0 && badge("bad", agents));
  const aside = unlisted > 0 && `without those of ${plural(unlisted, "more batch", "more batches")}`;
  const where = isPartial ? " at the places that answered" : "";
  const rows = groups.map((group) => causeRow(group, isPartial, mayRetry));
  const body =
    total > 0
      ? h("div.scroll", table(["Cause", "#Held agents", "#Failed agents", "Example", mayRetry ? "" : "Batch"], rows))
      : empty(`No launch has failed${where}.`);
  return [h("header", title, h("span.soft", aside)), ...plans.map(planLine), body];
}

function planLine({ batch, error }) {
  return h("p.plan", h("b.error", "The plan of "), batchLink(batch), h("b.error", " has failed: "), inOrder(error));
}

function causeRow({ batch, type, file, line, held, failed, failed_children, example }, isPartial, mayRetry) {
  const error = h("span.clipped", { title: `${type}: ${example.message}` }, h("b", type), " ", inOrder(example.message));
  const retry = held > 0 && type !== OTHER_CAUSES && h("button.link", { "data-error": type }, `Retry each ${type}`);
  return [
    [error, file && h("p.soft.advice", `${file}:${line}`)],
    atLeast(held, isPartial),
    atLeast(failed + failed_children, isPartial),
    [launchLink(batch, example.id), h("p.soft.advice", `at ${example.place}`)],
    mayRetry ? retry : batchLink(batch),
  ];
}
