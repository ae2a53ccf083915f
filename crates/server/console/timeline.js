// The visits of one agent, each with a bar that shows when it was and how long it lasted.

import { card, empty, fill, h, inOrder, prose, svg } from "./dom.js";
import { labelLinks } from "./find.js";
import { UNKNOWN, clock, count, dateAndClock, duration, names } from "./format.js";
import { Refusal, get } from "./session.js";

/** Finding an agent that runs asks every place. */
const EVERY_MS = 5000;
/** For a place. The node asks several in turn, and must answer before it is taken for dead. */
const WAIT_SECONDS = 2;
const BAR_PERCENT_MIN = 0.4;

/**
 * It is hidden while the launch, or the agent, is not known. The rest of the page says why. `whose()` names the agent that the
 * rest shows, and `draw` must be called when that may have changed.
 */
export function timelinePanel({ batch, id, agent }, whose, watch) {
  const element = h("div", { hidden: "" });
  const refused = (error) => (error instanceof Refusal ? { refusal: error } : Promise.reject(error));
  const route = ["batches", batch, "launches", id, "history"];
  const ask = async (asked = whose()) => ({ asked, ...(await get(route, { agent: asked }, JSON.parse, WAIT_SECONDS).catch(refused)) });
  let answer = null;
  const draw = () => {
    const refusal = answer?.refusal;
    element.hidden = answer?.asked !== whose() || (Boolean(refusal) && refusal.code !== "unavailable");
    const unknown = () => card(".timeline", "Visits", null, empty(prose(`They are not known just now: ${refusal.message}.`)));
    fill(element, !element.hidden && (refusal ? unknown() : timeline(answer)));
  };
  watch({ ask, everyMs: EVERY_MS, gaps: () => null }, (feed) => {
    if (feed.error) return;
    answer = feed.data;
    // Once the launch has ended, the page may go back from a child to `main`.
    const hasEnded = ["done", "failed"].includes(answer.status) && answer.asked === (agent ?? "main");
    if (hasEnded || answer.refusal?.code === "forgotten") feed.stop();
    draw();
  });
  return { element, draw };
}

function timeline({ agent, labels, status, ended_at, visits, visits_left_out, complete, unreachable }) {
  const times = visits.map((visit) => visit.arrived_at).filter((time) => time !== null);
  const isGoingOn = agent === "main" && complete && (status === "running" || status === "held");
  const lastEnd = isGoingOn ? Date.now() / 1000 : agent === "main" && complete ? ended_at : null;
  const [start, end] = [times[0], Math.max(lastEnd ?? 0, ...times)];
  const percent = (seconds) => (100 * seconds) / (end - start || 1);
  const row = ({ place, arrived_at: from, file, line }, index) => {
    const isBeforeGap = index === 0 && visits_left_out > 0;
    const until = index + 1 === visits.length ? lastEnd : isBeforeGap ? null : visits[index + 1].arrived_at;
    const seconds = from === null || until === null ? NaN : Math.max(0, until - from);
    const x = `${Math.min(percent(from - start), 100 - BAR_PERCENT_MIN)}%`;
    const bar = from !== null && svg("rect", { x, width: `${Math.max(percent(seconds) || 0, BAR_PERCENT_MIN)}%`, height: "100%" });
    return [
      h(
        "li.visit",
        h("b", place),
        h("time.soft", from === null ? UNKNOWN : clock(1000 * from)),
        h("span.soft.clipped", file === null ? "" : inOrder(`${file}:${line}`)),
        svg("svg", { "aria-hidden": "true" }, bar),
        h("span.number", duration(seconds)),
      ),
      isBeforeGap && h("li.soft.gap", `${count(visits_left_out)} more visits`),
    ];
  };
  const lacking = unreachable.length > 0 ? `${names(unreachable)} did not answer, so it may have gone further.` : "Some visits may be missing.";
  const began = times.length > 0 && h("span.soft", `from ${dateAndClock(1000 * start)}`);
  return card(
    ".timeline",
    agent === "main" ? "Visits" : `Visits of ${agent}`,
    [labelLinks(labels), began],
    h("ol.scroll", { tabindex: 0 }, visits.map(row)),
    !complete && h("p.attention", lacking),
  );
}
