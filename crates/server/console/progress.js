// How far batches have got, and how long the rest will take.
//
// The cluster knows only of launches that it has acknowledged, and a long batch is launched as it
// runs. So the whole is taken from a name that ends in `-of-N`, or from the reader. Without either,
// no share is shown while there may be more launches, and no time left unless the name ends in
// `-for-Ns`, which says for how long they come.

import { badge, card, empty, facts, fill, h, svg, table } from "./dom.js";
import { UNKNOWN, atLeast, clock, count, duration } from "./format.js";
import { batchLink } from "./links.js";

const PACE_WINDOW_MS = 60_000;
/** A pace no longer holds once so many launches should have ended, and none has. */
const OVERDUE_MAX = 5;
const LAUNCHING_WINDOW_MS = 15_000;
const LISTED_MAX = 100;

/** One batch, in large. */
export class Progress {
  element = card(".progress", "Progress", null, empty("Loading…"));
  #name = null;
  /** The answers since the last partial one, oldest first. */
  #seen = [];

  show(batch, isPartial) {
    if (!batch) {
      const none = isPartial ? "No batch at the places that answered." : "Nothing has been launched.";
      return fill(this.element, h("header", h("h2", "Progress")), empty(none));
    }
    if (isPartial) this.#seen = [];
    else this.#remember(batch);
    const isLaunching = this.#isLaunching(batch);
    const asksForSize = (isLaunching || batch.launchers_stopped > 0) && !namedSize(batch) && !namedSeconds(batch);
    const left = isPartial ? [h("b", UNKNOWN), "some places do not answer"] : this.#left(batch);
    fill(
      this.element,
      h("header", h("h2", batchLink(batch.name)), state(batch, isPartial, isLaunching)),
      h("p.time-left", left),
      bar(batch, isPartial, isLaunching),
      h("p.caption", h("span", share(batch, isPartial, isLaunching)), asksForSize && sizeBox(batch)),
      facts([
        ["Done", atLeast(batch.done, isPartial)],
        ["Running", atLeast(batch.running, isPartial)],
        batch.held > 0 && ["Held", h("span.attention", atLeast(batch.held, isPartial))],
        ["Failed", h(batch.failed > 0 ? "span.error" : "span", atLeast(batch.failed, isPartial))],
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

  /** A client need not report as a launcher, so a running batch that grows counts too. */
  #isLaunching(batch) {
    const earlier = this.#seen.find((seen) => Date.now() - seen.at <= LAUNCHING_WINDOW_MS);
    const grows = earlier?.name === batch.name && earlier.acknowledged < batch.acknowledged;
    return batch.launchers_sending > 0 || (grows && batch.running > 0);
  }

  #left(batch) {
    const isLaunching = this.#isLaunching(batch);
    if (batch.launchers_stopped > 0) {
      return [h("b", "Unfinished"), "a launcher stopped before the end of its input"];
    }
    if (batch.running === 0 && !isLaunching) {
      if (isEmpty(batch)) return [h("b", "Empty"), "nothing was launched in it"];
      if (batch.held > 0) return [h("b", "Held"), "until its owner retries or cancels"];
      return [h("b", "Ended"), `at ${clock(1000 * (batch.began + batch.seconds))}`];
    }
    if (!isSizeKnown(batch, false, isLaunching)) {
      const seconds = namedSeconds(batch) - batch.seconds;
      if (seconds > 0) return estimate(seconds, "of launching left");
      return [h("b", "No estimate"), "an unknown number of launches are still coming"];
    }
    if (this.#seen.length < 2) return [h("b", "Measuring"), "the pace"];
    const seconds = (expected(batch) - ended(batch) - batch.held) / this.#pace(batch);
    if (!Number.isFinite(seconds)) return [h("b", "No estimate"), "no launch has ended lately"];
    return estimate(seconds, "left at this pace");
  }

  /** Launches a second. The recent pace flatters a batch that catches up, and the average one whose quick part is over. */
  #pace(batch) {
    const secondsSince = ({ at }) => (Date.now() - at) / 1000;
    const lately = (ended(batch) - ended(this.#seen[0])) / secondsSince(this.#seen[0]);
    const pace = Math.max(0, Math.min(lately, ended(batch) / batch.seconds));
    const unchanged = this.#seen.find((seen) => ended(seen) === ended(batch));
    return pace * secondsSince(unchanged) < OVERDUE_MAX ? pace : 0;
  }
}

function estimate(seconds, what) {
  const until = clock(Date.now() + 1000 * seconds).slice(0, 5);
  return [h("b", duration(Math.ceil(seconds))), `${what}, until about ${until}`];
}

/** Those that run or are being launched come first, the largest in front, and then the newest. */
export function byInterest(batches) {
  const isActive = (batch) => batch.running + batch.launchers_sending > 0;
  return batches.toSorted(
    (one, other) =>
      isActive(other) - isActive(one) ||
      isEmpty(one) - isEmpty(other) ||
      (isActive(one) ? other.acknowledged - one.acknowledged : other.began - one.began),
  );
}

export function batchTable(batches, isPartial) {
  const row = (batch) => [
    batchLink(batch.name),
    state(batch, isPartial, batch.launchers_sending > 0),
    bar(batch, isPartial, batch.launchers_sending > 0),
    ...[batch.done, batch.running, batch.held, batch.failed].map((number) => atLeast(number, isPartial)),
    duration(batch.seconds),
  ];
  const headings = ["Batch", "State", "Progress", "#Done", "#Running", "#Held", "#Failed", "#Elapsed"];
  const unlisted = batches.length - LISTED_MAX;
  return h(
    "div.scroll",
    table(headings, batches.slice(0, LISTED_MAX).map(row)),
    unlisted > 0 && empty(`Search to find the other ${count(unlisted)}.`),
  );
}

/** The cluster does not know when such a batch began. */
function isEmpty(batch) {
  return batch.acknowledged + batch.launchers_sending + batch.launchers_stopped === 0 && !batch.partly_lost;
}

function ended(batch) {
  return batch.done + batch.failed;
}

function namedSize(batch) {
  return Number(batch.name.match(/-of-(\d{1,12})$/)?.[1] ?? 0);
}

function namedSeconds(batch) {
  return Number(batch.name.match(/-for-(\d{1,10})s$/)?.[1] ?? 0);
}

function givenSize(batch) {
  return Math.max(namedSize(batch), Number(localStorage.getItem(`size of ${batch.name}`)) || 0);
}

function expected(batch) {
  return Math.max(batch.acknowledged, givenSize(batch), 1);
}

function isSizeKnown(batch, isPartial, isLaunching) {
  const mayHaveMore = isPartial || isLaunching || batch.launchers_stopped > 0 || batch.partly_lost;
  return !mayHaveMore || givenSize(batch) >= Math.max(batch.acknowledged, 1);
}

function share(batch, isPartial, isLaunching) {
  if (!isSizeKnown(batch, isPartial, isLaunching)) {
    return `${atLeast(ended(batch), isPartial)} ended, of an unknown number`;
  }
  const percent = Math.floor((100 * ended(batch)) / expected(batch));
  return `${atLeast(percent, isPartial)}% of ${count(expected(batch))} launches`;
}

function sizeBox(batch) {
  const input = ({ target }) => localStorage.setItem(`size of ${target.name}`, target.value);
  return h("label", "Expected ", h("input", { type: "number", min: 0, name: batch.name, input }));
}

function state(batch, isPartial, isLaunching) {
  if (batch.partly_lost) return badge("bad", "partly lost");
  if (batch.launchers_stopped > 0 && !isPartial) return badge("bad", "launch unfinished");
  if (batch.running > 0) return badge("plain", "running");
  if (isPartial) return badge("warn", "unknown");
  if (isLaunching) return badge("plain", "launching");
  if (isEmpty(batch)) return badge("plain", "empty");
  if (batch.held > 0) return badge("warn", "held");
  if (batch.acknowledged < givenSize(batch)) return badge("warn", "fewer than expected");
  return batch.failed + batch.failed_children > 0 ? badge("warn", "ended with failures") : badge("good", "done");
}

function bar(batch, isPartial, isLaunching) {
  if (!isSizeKnown(batch, isPartial, isLaunching)) return null;
  const percent = (number) => `${((100 * number) / expected(batch)).toFixed(2)}%`;
  const part = (kind, from) =>
    svg(`rect.${kind}`, { x: percent(from), width: percent(batch[kind]), height: "100%" });
  const unended = [part("held", ended(batch)), part("running", ended(batch) + batch.held)];
  const parts = [part("done", 0), part("failed", batch.done), unended];
  return svg("svg.bar", { role: "img", "aria-label": `${percent(ended(batch))} ended` }, parts);
}
