// The page of schedules: whether each is well, when it ticks next, and its latest runs.

import { badge, card, empty, facts, fill, h, table } from "./dom.js";
import { count, duration } from "./format.js";
import { batchLink } from "./links.js";
import { get } from "./session.js";

const EVERY_MS = 5000;
const SCHEDULES_MAX = 200;
const RUNS_MAX = 10;
const TONES = { done: "good", failed: "bad", held: "warn" };

export function schedulesPage(_fields, watch) {
  const list = h("div.stack", h("section.card", empty("Loading…")));
  watch({ ask: fetchAll, everyMs: EVERY_MS, gaps: () => null }, ({ data }) => {
    if (!data) return;
    const unlisted = data.length - SCHEDULES_MAX;
    fill(
      list,
      data.length === 0 && h("section.card", empty("There are no schedules. `waypoint schedule set` makes one.")),
      data.slice(0, SCHEDULES_MAX).map(scheduleCard),
      unlisted > 0 && h("section.card", empty(`\`waypoint schedule list\` has the other ${count(unlisted)}.`)),
    );
  });
  return [h("div.heading", h("nav", h("a", { href: "#" }, "Overview")), h("h1", "Schedules")), list];
}

/** Those that are late or failing come first. */
async function fetchAll() {
  const all = [];
  for (let query = {}; query; ) {
    const { schedules, next } = await get(["schedules"], query);
    all.push(...schedules);
    query = next && { after: next };
  }
  const isWell = ({ failed, late_seconds }) => !failed && late_seconds === 0;
  return all.sort((one, other) => isWell(one) - isWell(other));
}

function scheduleCard({ name, cron, zone, place, paused, failed, lost, late_seconds, next, skipped, runs }) {
  if (lost) {
    const advice = "It was lost with all the places that had it. Set it again, or delete it.";
    return card(".schedule", name, badge("bad", "lost"), empty(advice));
  }
  const badges = [
    paused && badge("warn", "paused"),
    failed && badge("bad", "failing"),
    late_seconds > 0 && badge("bad", `late by ${duration(late_seconds)}`),
  ];
  const row = ({ due, batch, status, error }) => [
    new Date(1000 * due).toISOString().replace(".000", ""),
    badge(TONES[status] ?? "plain", status),
    batch && (status === "waiting" ? batch : batchLink(batch)),
    error,
  ];
  const latest = runs.slice(-RUNS_MAX).reverse().map(row);
  return card(
    ".schedule",
    name,
    h("span", badges),
    facts([
      ["Ticks at", `${cron} in ${zone}`],
      ["Next", next[0]],
      ["Place", place],
      ["Skipped", count(skipped)],
    ]),
    runs.length > 0 ? h("div.scroll", table(["Due", "Status", "Batch", "Error"], latest)) : empty("It has made no tick yet."),
  );
}
