// The buttons that retry and cancel a batch or one launch. Each asks before it acts.

import { fill, h } from "./dom.js";
import { plural } from "./format.js";
import { Silence, me, post } from "./session.js";

const REFUSALS_SHOWN_MAX = 5;

export class Actions {
  element = h("div.actions");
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
      // The second half of a double click must not confirm the first.
      if (action === "confirm") return detail < 2 && this.#perform();
      if (action) this.propose(action === "dismiss" ? null : { action });
    };
  }

  show(state) {
    this.#state = state;
    this.#draw();
  }

  /** A retry with an `error` is only for the agents that are held for that type. */
  propose(proposed) {
    [this.#proposed, this.#report] = [proposed, null];
    this.#draw();
    this.element.scrollIntoView({ block: "nearest" });
  }

  #draw() {
    const report = h("span.report", { role: "status" }, this.#isBusy ? "Working…" : this.#report);
    fill(this.element, me.may_change && [!this.#isBusy && this.#controls(), report]);
  }

  #controls() {
    const button = (kind, action, label) => h(`button.${kind}`, { "data-action": action }, label);
    const { isHeld, isRunning } = this.#state;
    if (this.#proposed) {
      return [h("b", this.#question()), button("primary", "confirm", "Yes"), button("quiet", "dismiss", "No")];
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
    this.#isBusy = false;
    this.#draw();
  }

  async #retry(type) {
    const { retried, refused, refusals, error } = await post(["batches", this.#batch, "retry"], { id: this.#id, error: type });
    const reasons = refusals.slice(0, REFUSALS_SHOWN_MAX).map(({ id, reason }) => ` ${id}: ${reason}.`);
    return [
      `${plural(retried, "launch", "launches")} retried. `,
      refused > 0 && h("span.error", `${plural(refused, "stays", "stay")} held.`, reasons),
      error && complaint(error),
    ];
  }

  async #cancel() {
    await post(["batches", this.#batch, ...(this.#id ? ["launches", this.#id] : []), "cancel"]);
    return "Cancelled. Agents may still run their `finally` blocks.";
  }
}

function complaint(error) {
  const text = error instanceof Silence ? "The node did not answer, so it may have been done or not" : error.message;
  return h("span.error", `${text}.`);
}
