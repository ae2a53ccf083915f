// One question, asked again and again.
//
// Looking must cost the cluster little. The next request follows the last one's answer, so they never
// overlap. A slow answer earns a longer pause, and a hidden tab asks nothing.

/** The pause is at least this many times what the answer took, up to `PAUSE_MAX_MS`. */
const PAUSE_PER_WAIT = 3;
const PAUSE_MAX_MS = 5000;
/** An answer is stale when the next is overdue by this much. */
const GRACE_MS = 5000;

export class Feed {
  /** The last good answer, and when it came. They outlast errors. */
  data = null;
  answeredAt = null;
  /** Why the last request failed, if it did. */
  error = null;
  isStopped = false;
  #dueAt = Date.now();

  /** `gaps(data)` says in words what an answer lacks, if anything. */
  constructor({ ask, everyMs, gaps }, onChange) {
    Object.assign(this, { ask, everyMs, gaps });
    this.#run(onChange);
  }

  /** For good: the page has been left, or the answer can no longer change. */
  stop() {
    this.isStopped = true;
  }

  get isStale() {
    if (this.data === null || this.isStopped) return false;
    return this.error !== null || Date.now() > this.#dueAt + GRACE_MS;
  }

  async #run(onChange) {
    while (!this.isStopped) {
      const started = performance.now();
      const answer = await this.ask().then(accepted, (error) => ({ error }));
      if (this.isStopped) return;
      Object.assign(this, answer);
      const earnedMs = Math.min(PAUSE_PER_WAIT * (performance.now() - started), PAUSE_MAX_MS);
      const pauseMs = Math.max(this.everyMs, earnedMs);
      this.#dueAt = Date.now() + pauseMs;
      // On its own, so that a page that cannot draw one answer still gets the next.
      queueMicrotask(() => onChange(this));
      await pause(pauseMs);
    }
  }
}

function accepted(data) {
  return { data, answeredAt: Date.now(), error: null };
}

/** Waits this long, and then until the tab is visible. */
export async function pause(ms) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  while (document.hidden) {
    await new Promise((resolve) => {
      document.addEventListener("visibilitychange", resolve, { once: true });
    });
  }
}
