// A batch's launches that have ended or are held, filtered. Reading outcomes is real work for the cluster, so
// the first list must be asked for, goes only so far, and is refreshed sparingly.

import { badge, card, empty, fill, h, inOrder, prose, table } from "./dom.js";
import { count } from "./format.js";
import { amend, launchLink } from "./links.js";
import { readLines } from "./session.js";

const STATUS_TONES = { running: "plain", held: "warn", done: "good", failed: "bad" };
const LISTED_MAX = 200;
const READ_MAX = 200_000;
/** A list is not read again unasked until this many times as long as it took has passed. */
const PAUSE_PER_READ = 10;
/** A retried launch may be held again with another message, which changes no count. */
const HELD_EVERY_MS = 30_000;

/** As for `results --check`, a launch has succeeded only if none of its agents has failed. */
export function statusBadge(status, failures = []) {
  return status === "done" && failures.length > 0 ? badge("warn", "done, but a child failed") : badge(STATUS_TONES[status], status);
}

export class Launches {
  #batch;
  #button = h("button.primary", "List");
  #note = h("div");
  #body = h("div.scroll", empty("Lists the launches that have ended or are held."));
  #counts = null;
  #whenFollowed = null;
  /** The newest reading: its filter, the batch's counts when it began, and its times. */
  #reading = null;

  /** The address keeps the filter, so that Back brings the list back. */
  constructor(batch, { status: wanted, filter = "" }) {
    this.#batch = batch;
    const statuses = ["any", "held", "failed", "done"].map((name) => h("option", { selected: name === wanted && "" }, name));
    const status = h("select", { "aria-label": "Status" }, statuses);
    const words = h("input", { type: "search", "aria-label": "Filter", placeholder: "Id, error or place", value: filter });
    const show = () => {
      this.#button.disabled = true;
      fill(this.#body, empty("Reading…"));
      this.#read([status.value, words.value.trim()]);
    };
    const submit = (event) => {
      event.preventDefault();
      amend({ status: status.value, filter: words.value.trim() || undefined });
      show();
    };
    if (wanted || filter) this.#whenFollowed = show;
    const form = h("form.actions", { submit }, status, words, this.#button);
    this.element = card(".launches", "Launches", form, this.#note, this.#body);
  }

  /** Takes the batch's newest progress, if it has any, and reads a list again if that or any of the other `signs` has changed. */
  follow(progress, ...signs) {
    this.#counts = JSON.stringify([progress?.held, progress?.done, progress?.failed, signs]);
    if (!this.#reading) return this.#whenFollowed?.();
    const { filter, counts, atMs, nextAtMs } = this.#reading;
    const hasChanged = counts !== this.#counts;
    const isOld = progress?.held > 0 && performance.now() - atMs > HELD_EVERY_MS;
    fill(this.#note, hasChanged && h("p.soft", "The batch has changed since this list was read."));
    if ((hasChanged || isOld) && performance.now() >= nextAtMs) this.#read(filter);
  }

  async #read(filter) {
    const reading = { filter, counts: this.#counts, atMs: performance.now(), nextAtMs: Infinity };
    this.#reading = reading;
    const shown = await list(this.#batch, ...filter).catch(({ message }) => h("p.error", prose(message)));
    if (reading !== this.#reading) return;
    reading.nextAtMs = performance.now() + PAUSE_PER_READ * (performance.now() - reading.atMs);
    if (reading.counts === this.#counts) fill(this.#note);
    fill(this.#body, shown);
    this.#button.disabled = false;
  }
}

async function list(batch, wanted, words) {
  const rows = [];
  let [read, problem] = [0, null];
  const isWhole = await readLines(["batches", batch, "results"], (line) => {
    if (line.id === undefined) problem = line.error;
    else if (hasStatus(line, wanted)) rows.push(...matching(batch, line, words));
    return ++read < READ_MAX && rows.length < LISTED_MAX;
  });
  return [
    problem && h("p.error", prose(`The list may lack some: ${problem.message}.`)),
    !isWhole && h("p.soft", prose(`Only the first ${count(read)} were looked at. \`waypoint results\` gives them all.`)),
    rows.length > 0 ? table(["Launch", "Status", "Error", "Place"], rows) : empty("None matches."),
  ];
}

/** One that is done, but whose child failed, is both. */
function hasStatus({ status, failures }, wanted) {
  return [status, "any", status === "done" && failures.length > 0 && "failed"].includes(wanted);
}

/** A launch's row, with the first of its agents' errors that has these words, or no row. */
function matching(batch, { id, status, error, place, failures }, words) {
  const reports = [{ error, place }, ...failures].filter((report) => report.error);
  const causes = reports.map((report) => [`${report.error.type}: ${report.error.message}`, report.place ?? ""]);
  const found = [...causes, ["", ""]].filter((texts) => [id, ...texts].some((text) => text.toLowerCase().includes(words.toLowerCase())));
  const row = ([cause, where]) => [launchLink(batch, id), statusBadge(status, failures), h("span.clipped", { title: cause }, inOrder(cause)), where];
  return found.slice(0, 1).map(row);
}
