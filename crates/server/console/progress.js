// How far batches have got, and how long the rest will take.
//
// The cluster knows only of launches that it has acknowledged, and a long batch is launched as it
// runs. So the whole is taken from a name that ends in `-of-N`, or from the reader. Without either,
// the time left while launches still come is only a lower bound, and says so.

import { badge, card, empty, facts, fill, h, svg, table } from "./dom.js";
import { UNKNOWN, clock, count, duration } from "./format.js";
import { batchLink } from "./links.js";

/** The pace is taken over this long, once the page has watched for the shorter time. */
const PACE_WINDOW_MS = 60_000;
const PACE_WINDOW_MIN_MS = 10_000;
const LAUNCHING_WINDOW_MS = 15_000;
const LISTED_MAX = 100;

/** One batch, in large. */
export class Progress {
  element = card(".progress", "Progress", null, empty("Loading…"));
  #name = null;
  /** Complete answers only, oldest first. */
  #seen = [];

  show(batch, isPartial) {
    if (!batch) {
      const none = isPartial ? "No batch at the places that answered." : "Nothing has been launched.";
      return fill(this.element, h("header", h("h2", "Progress")), empty(none));
    }
    if (!isPartial) this.#remember(batch);
    const whole = expected(batch);
    const share = `${Math.floor((100 * ended(batch)) / whole)}%`;
    const isOpen = this.#isLaunching(batch) && !namedSize(batch);
    fill(
      this.element,
      h("header", h("h2", batchLink(batch.name)), state(batch, isPartial)),
      h("p.time-left", isPartial ? [h("b", UNKNOWN), "some homes are silent"] : this.#left(batch)),
      bar(batch),
      h("p.caption", h("span", `${share} of ${count(whole)} launches`), isOpen && sizeBox(batch)),
      facts([
        ["Done", count(batch.done)],
        ["Running", count(batch.running)],
        ["Failed", h(batch.failed > 0 ? "span.error" : "span", count(batch.failed))],
        ["Elapsed", duration(batch.seconds)],
      ]),
    );
  }

  #remember(batch) {
    const at = Date.now();
    const isRecent = (seen) => batch.name === this.#name && at - seen.at <= PACE_WINDOW_MS;
    this.#seen = [...this.#seen.filter(isRecent), { at, ...batch }];
    this.#name = batch.name;
  }

  #isLaunching(batch) {
    const earlier = this.#seen.find((seen) => Date.now() - seen.at <= LAUNCHING_WINDOW_MS);
    return earlier?.acknowledged < batch.acknowledged;
  }

  #left(batch) {
    const isLaunching = this.#isLaunching(batch);
    if (batch.running === 0 && !isLaunching) {
      return [h("b", "Ended"), `at ${clock(1000 * (batch.began + batch.seconds))}`];
    }
    const { perSecond, isAverage } = this.#pace(batch);
    const seconds = Math.ceil((expected(batch) - ended(batch)) / perSecond);
    if (!Number.isFinite(seconds)) return [h("b", "No estimate"), "no launch has ended lately"];
    if (isLaunching && expected(batch) === batch.acknowledged) {
      return [h("b", `≥ ${duration(seconds)}`), "left, and launches are still coming"];
    }
    const until = `left, until about ${clock(Date.now() + 1000 * seconds).slice(0, 5)}`;
    return [h("b", duration(seconds)), isAverage ? "left, at its average pace" : until];
  }

  #pace(batch) {
    const spanMs = Date.now() - this.#seen[0].at;
    const isAverage = spanMs < PACE_WINDOW_MIN_MS;
    const lately = (1000 * (ended(batch) - ended(this.#seen[0]))) / spanMs;
    return { perSecond: isAverage ? ended(batch) / batch.seconds : lately, isAverage };
  }
}

/** Those that run come first, and then the newest. */
export function byInterest(batches) {
  const isRunning = (batch) => batch.running > 0;
  return batches.toSorted(
    (one, other) =>
      isRunning(other) - isRunning(one) ||
      (isRunning(one) ? other.acknowledged - one.acknowledged : other.began - one.began),
  );
}

export function batchTable(batches, isPartial) {
  const row = (batch) => [
    batchLink(batch.name),
    state(batch, isPartial),
    bar(batch),
    ...[batch.done, batch.running, batch.failed].map(count),
    duration(batch.seconds),
  ];
  const headings = ["Batch", "State", "Progress", "#Done", "#Running", "#Failed", "#Elapsed"];
  const unlisted = batches.length - LISTED_MAX;
  return h(
    "div.scroll",
    table(headings, batches.slice(0, LISTED_MAX).map(row)),
    unlisted > 0 && empty(`Search to find the other ${count(unlisted)}.`),
  );
}

function ended(batch) {
  return batch.done + batch.failed;
}

function namedSize(batch) {
  return Number(batch.name.match(/-of-(\d{1,12})$/)?.[1] ?? 0);
}

function expected(batch) {
  const typed = Number(localStorage.getItem(`size of ${batch.name}`));
  return Math.max(batch.acknowledged, namedSize(batch), typed || 0, 1);
}

function sizeBox(batch) {
  const input = ({ target }) => localStorage.setItem(`size of ${target.name}`, target.value);
  return h("label", "Expected ", h("input", { type: "number", min: 0, name: batch.name, input }));
}

function state(batch, isPartial) {
  if (batch.partly_lost) return badge("bad", "partly lost");
  if (batch.running > 0) return badge("plain", "running");
  if (isPartial) return badge("warn", "unknown");
  return batch.failed > 0 ? badge("warn", "ended with failures") : badge("good", "done");
}

function bar(batch) {
  const percent = (number) => `${((100 * number) / expected(batch)).toFixed(2)}%`;
  const part = (kind, from) =>
    svg(`rect.${kind}`, { x: percent(from), width: percent(batch[kind]), height: "100%" });
  const parts = [part("done", 0), part("failed", batch.done), part("running", ended(batch))];
  return svg("svg.bar", { role: "img", "aria-label": `${percent(ended(batch))} ended` }, parts);
}
