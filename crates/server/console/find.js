// Finds launches as `waypoint list` does. A search reads every launch of the batches that it names, so it runs once,
// when it is asked for. The address keeps its filters.

import { badge, card, empty, fill, h, inOrder, prose, table } from "./dom.js";
import { UNKNOWN, count, dateAndClock, duration } from "./format.js";
import { statusBadge } from "./launches.js";
import { address, batchLink, launchLink } from "./links.js";
import { Refusal, get, readLines } from "./session.js";

const LISTED_MAX = 200;
/** For a place, before the list goes without it. */
const WAIT_SECONDS = 4;
const RETRY_MS = 3000;
/** The list does not say which launches have a failed child, so that many batches are asked. */
const BATCHES_ASKED_MAX = 20;
const STATUSES = ["running", "held", "done", "failed"];
const SECONDS_BY_AGE = { "1 hour": 3600, "1 day": 86_400, "7 days": 7 * 86_400, "30 days": 30 * 86_400 };

/** The fields `in` and `labels` are lists, with a line break between the items. */
export function findPage(fields, watch) {
  const body = h("div.found", empty(fields.launches === "all" ? "Searching…" : "Lists the launches that pass all the filters."));
  // The frame deals with a silent node, and with a session that has ended.
  const refused = (error) => (isAnswer(error) ? h("p.error", prose(error.message)) : Promise.reject(error));
  const show = (feed) => {
    if (!feed.error) feed.stop();
    fill(body, feed.error ? empty("The search has had no answer, and is being repeated.") : feed.data);
  };
  const submit = (event) => {
    event.preventDefault();
    const given = new FormData(event.target);
    const filters = [...given.keys()].map((name) => [name, given.getAll(name).map((text) => text.trim()).filter(Boolean).join("\n") || undefined]);
    const wanted = address({ launches: "all", ...Object.fromEntries(filters) });
    if (wanted === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else location.hash = wanted;
  };
  const inputs = (name, label, values) =>
    values.map((value) => h("input", { name, type: "search", "aria-label": label, placeholder: label, value }));
  const choice = (name, label, any, values) => {
    const options = values.map((value) => h("option", { selected: value === fields[name] && "" }, value));
    return h("select", { name, "aria-label": label }, h("option", { value: "" }, any), options);
  };
  const form = h(
    "form.actions",
    { submit },
    inputs("in", "Batch, such as night-*", [fields.in ?? ""]),
    inputs("named", "Id", [fields.named ?? ""]),
    inputs("labels", "Label, as key=value", [...items(fields.labels), ""]),
    choice("status", "Status", "any status", STATUSES),
    choice("since", "Started within", "any age", Object.keys(SECONDS_BY_AGE)),
    h("label", h("input", { name: "waiting", type: "checkbox", value: "message", checked: Boolean(fields.waiting) && "" }), " waits for a message"),
    h("button.primary", "Find"),
  );
  if (fields.launches === "all") watch({ ask: () => list(fields).catch(refused), everyMs: RETRY_MS, gaps: () => null }, show);
  const breadcrumbs = h("nav", h("a", { href: "#" }, "Overview"), " / launches");
  return [h("div.heading", breadcrumbs, h("h1", "Find launches")), card(".finder", "Launches", form, body)];
}

/** Gives up to `limit` launches, and the error if some may be missing. */
export async function findLaunches(filters, limit) {
  const found = { launches: [], error: null };
  const take = (line) => {
    if (line.error) found.error = line.error;
    else found.launches.push(line);
    return true;
  };
  await readLines(["launches"], take, { ...filters, limit }, WAIT_SECONDS);
  return found;
}

export function labelAddress(label) {
  return address({ launches: "all", labels: label });
}

/** Each leads to the launches that have it. */
export function labelLinks(labels) {
  const link = (label) => h("a.label.clipped", { href: labelAddress(label), title: label }, inOrder(label));
  return h("span.labels", Object.entries(labels).map(([key, value]) => link(`${key}=${value}`)));
}

function isAnswer(error) {
  return error instanceof Refusal && error.code !== "unauthorized";
}

/** Gives a function that makes the badge of each of these launches. */
async function badgesFor(launches) {
  const batches = [...new Set(launches.filter(({ status }) => status === "done").map(({ batch }) => batch))];
  const ask = async (batch) => [batch, await get(["batches", batch, "failures"]).catch((error) => (isAnswer(error) ? null : Promise.reject(error)))];
  const failures = new Map(await Promise.all(batches.slice(0, BATCHES_ASKED_MAX).map(ask)));
  return ({ batch, id, status }) => {
    const known = failures.get(batch);
    const children = known?.children.filter((child) => child.id === id) ?? [];
    const isWhole = known && !known.error && known.children.length === known.failed_children;
    const isSure = status !== "done" || children.length > 0 || isWhole;
    return isSure ? statusBadge(status, children) : badge("plain", "done, but a child may have failed");
  };
}

function items(text) {
  return text?.split("\n") ?? [];
}

async function list({ in: batch, named: id, labels, status, since: age, waiting }) {
  const since = Object.hasOwn(SECONDS_BY_AGE, age) ? Date.now() / 1000 - SECONDS_BY_AGE[age] : undefined;
  const filters = { batch: items(batch), id, label: items(labels), status, since, waiting };
  const { launches, error } = await findLaunches(filters, LISTED_MAX + 1);
  const shown = launches.slice(0, LISTED_MAX).toSorted((one, other) => other.started_at - one.started_at);
  const badgeOf = await badgesFor(shown);
  const row = (launch) => [
    launchLink(launch.batch, launch.id),
    batchLink(launch.batch),
    badgeOf(launch),
    launch.place,
    launch.started_at === null ? UNKNOWN : dateAndClock(1000 * launch.started_at),
    launch.started_at === null || launch.ended_at === null ? UNKNOWN : duration(launch.ended_at - launch.started_at),
    labelLinks(launch.labels),
  ];
  const headings = ["Launch", "Batch", "Status", "First place", "Started", "#Took", "Labels"];
  return [
    error && h("p.notice.warn", prose(`This is incomplete: ${error.message}.`)),
    launches.length > LISTED_MAX &&
      h("p.soft", prose(`More match than these ${count(LISTED_MAX)}, which need not be the newest. \`waypoint list\` gives them all.`)),
    shown.length > 0 ? table(headings, shown.map(row)) : empty(error ? "None was found." : "None matches."),
  ];
}
