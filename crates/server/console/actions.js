// The buttons that retry and cancel a batch or one launch. Each asks before it acts.

import { fill, h, prose } from "./dom.js";
import { pause } from "./feed.js";
import { plural } from "./format.js";
import { Silence, get, me, post } from "./session.js";

const REFUSALS_SHOWN_MAX = 5;
/** How long the node waits for a place, in each try. */
const CANCEL_WAIT_SECONDS = 5;
const CANCEL_PAUSE_MS = 1000;

export class Actions {
  element = h("div.actions");
  /** How many actions have been carried out, or tried. */
  performed = 0;
  #batch;
  #id;
  #state = { isHeld: false, isRunning: false };
  /** The action that waits to be confirmed. */
  #proposed = null;
  #isBusy = false;
  #report = null;

  constructor(batch, id) {
    [this.#batch, this.#id] = [batch, id];
    this.element.onclick = ({ target, detail }) => {
      const { action } = target.dataset;
      // Neither the second half of a double click nor a held key may answer the question that it raised.
      if (!action || detail > 1) return;
      if (action === "confirm") this.#perform();
      else this.propose(action === "dismiss" ? null : { action });
    };
    this.element.onkeydown = (event) => {
      if (event.repeat && ["Enter", " "].includes(event.key)) event.preventDefault();
    };
  }

  /** `isOver` withdraws an open question: its subject has ended for good, or is gone. */
  show(state) {
    this.#state = state;
    if (state.isOver && this.#proposed) {
      [this.#proposed, this.#report] = [null, `Nothing is left to ${this.#proposed.action}.`];
    }
    this.#draw();
  }

  /** A retry with an `error` is only for the agents that are held for that type. */
  propose(proposed) {
    [this.#proposed, this.#report] = [proposed, null];
    this.#draw();
    // The button that had the focus may have been redrawn as Yes.
    this.element.querySelector("b")?.focus({ preventScroll: true });
    this.element.scrollIntoView({ block: "nearest" });
  }

  #draw() {
    const report = h("span.report", { role: "status" }, this.#report ?? (this.#isBusy && "Working…"));
    fill(this.element, me.may_change && [!this.#isBusy && this.#controls(), report]);
  }

  #controls() {
    const button = (kind, action, label) => h(`button.${kind}`, { "data-action": action }, label);
    const { isHeld, isRunning } = this.#state;
    if (this.#proposed) {
      return [h("b", { tabindex: -1 }, this.#question()), button("primary", "confirm", "Yes"), button("quiet", "dismiss", "No")];
    }
    return [isHeld && button("primary", "retry", "Retry"), (isHeld || isRunning) && button("danger", "cancel", "Cancel")];
  }

  #question() {
    const { action, error } = this.#proposed;
    if (action === "cancel") return `Cancel ${this.#id ? "this launch" : "every launch that has not ended"}, for good?`;
    return this.#id ? "Retry this launch?" : `Retry every launch that is held${error ? ` for ${error}` : ""}?`;
  }

  async #perform() {
    const { action, error } = this.#proposed;
    [this.#proposed, this.#isBusy] = [null, true];
    this.#draw();
    this.#report = await (action === "retry" ? this.#retry(error) : this.#cancel()).catch(complaint);
    this.performed += 1;
    this.#isBusy = false;
    this.#draw();
  }

  async #retry(type) {
    const { retried, refused, refusals, error } = await post(["batches", this.#batch, "retry"], { id: this.#id, error: type });
    const reasons = refusals.slice(0, REFUSALS_SHOWN_MAX).map(({ id, reason }) => [` ${id}: `, prose(`${reason}.`)]);
    return [
      `${plural(retried, "launch", "launches")} retried. `,
      refused > 0 && h("span.error", `${plural(refused, "stays", "stay")} held.`, reasons),
      error && [complaint(error), h("span.attention", " Other launches may still be held, so retry again later.")],
    ];
  }

  /** Each place that answers acts at once, so a failure does not mean that nothing was cancelled. */
  async #repeatCancel(route) {
    const what = this.#id ? "The launch may be cancelled already" : "Part of the batch may be cancelled already";
    for (;;) {
      try {
        return await post([...route, "cancel"], undefined, CANCEL_WAIT_SECONDS);
      } catch (error) {
        if (!(error instanceof Silence || error.code === "unavailable")) throw error;
        const why = error instanceof Silence ? "the node does not answer" : error.message;
        const rest = "This page repeats the cancel until it is. If you leave, cancel again later.";
        this.#report = h("span.attention", `${what}, for good, but the cancel is not complete: ${why}. ${rest}`);
        this.#draw();
      }
      await pause(CANCEL_PAUSE_MS);
      if (!this.element.isConnected) throw new Silence();
    }
  }

  async #cancel() {
    const route = ["batches", this.#batch, ...(this.#id ? ["launches", this.#id] : [])];
    await this.#repeatCancel(route);
    // A cancel also succeeds if it comes too late, so only the outcome tells what it did.
    const launch = this.#id ? await get([...route, "agents"]).catch(() => null) : null;
    if (launch?.status === "done") return "The launch was not stopped: it is done.";
    if (launch?.status === "failed") {
      const { type } = launch.outcome.error;
      return type === "Cancelled" ? "Cancelled." : `The launch has ended with ${type}.`;
    }
    return prose("Whatever had not ended is cancelled. Agents may still run their `finally` blocks.");
  }
}

function complaint(error) {
  const text = error instanceof Silence ? "The node did not answer, so it may have been done or not" : error.message;
  return h("span.error", prose(`${text}.`));
}
