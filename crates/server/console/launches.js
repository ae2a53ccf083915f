// A batch's launches that have ended or are held, filtered. Reading outcomes is real work for the cluster, so
// this is done only when asked for, and only so far.

import { badge, card, empty, fill, h, table } from "./dom.js";
import { count } from "./format.js";
import { launchLink } from "./links.js";
import { readLines } from "./session.js";

export const STATUS_TONES = { running: "plain", held: "warn", done: "good", failed: "bad" };
const LISTED_MAX = 200;
const READ_MAX = 200_000;

export function launchesCard(batch) {
  const statuses = ["any", "held", "failed", "done"].map((name) => h("option", name));
  const status = h("select", { "aria-label": "Status" }, statuses);
  const words = h("input", { type: "search", "aria-label": "Filter", placeholder: "Id, error or place" });
  const button = h("button.primary", "List");
  const body = h("div.scroll", empty("Lists the launches that have ended or are held."));
  const submit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    fill(body, empty("Reading…"));
    fill(body, await list(batch, status.value, words.value.trim()).catch(({ message }) => h("p.error", message)));
    button.disabled = false;
  };
  return card(".launches", "Launches", h("form.actions", { submit }, status, words, button), body);
}

async function list(batch, wanted, words) {
  const rows = [];
  let [read, problem] = [0, null];
  const isWhole = await readLines(["batches", batch, "results"], ({ id, status, error, place = "" }) => {
    const cause = error ? `${error.type}: ${error.message}` : "";
    if (id === undefined) problem = error;
    else if ([status, "any"].includes(wanted) && [id, cause, place].some((text) => text.includes(words))) {
      rows.push([launchLink(batch, id), badge(STATUS_TONES[status], status), h("span.clipped", { title: cause }, cause), place]);
    }
    return ++read < READ_MAX && rows.length < LISTED_MAX;
  });
  return [
    problem && h("p.error", `The list may lack some: ${problem.message}.`),
    !isWhole && h("p.soft", `Only the first ${count(read)} were looked at. \`waypoint results\` gives them all.`),
    rows.length > 0 ? table(["Launch", "Status", "Error", "Place"], rows) : empty("None matches."),
  ];
}
