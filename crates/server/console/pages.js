// The front page and a batch's page: which panels they have, and what feeds them.
//
// An owner may not see the cluster, so its front page has only the panels about its own batches.

import { Actions } from "./actions.js";
import { card, empty, fill, h } from "./dom.js";
import { count, milliseconds, names, short } from "./format.js";
import { Launches } from "./launches.js";
import { noteDown, silentPlaces } from "./notices.js";
import { Places } from "./places.js";
import { Plot, logarithmic } from "./plot.js";
import { Progress, batchTable, byInterest } from "./progress.js";
import { findBatch } from "./search.js";
import { get, me } from "./session.js";
import { failuresPanel, waitsPanel } from "./trouble.js";

const OVERVIEW_EVERY_MS = 2000;
/** These ask every place, so they are asked less often. */
const BATCHES_EVERY_MS = 5000;
const WAITS_EVERY_MS = 10_000;
/** After a loss, a restored failure can replace another, which changes no count. */
const FAILURES_EVERY_MS = 30_000;
const FAILING_BATCHES_MAX = 3;

export function overviewPage(_fields, watch) {
  const progress = new Progress();
  const [rate, time, places] = [hopRatePlot(), hopTimePlot(), new Places()];
  const failures = loading(".failures", "Failures");
  const list = h("section.card.batches", { hidden: "" });

  const ask = () => get(["overview"]);
  watch({ ask, everyMs: OVERVIEW_EVERY_MS, gaps: silentNodes }, ({ data, error }) => {
    if (error?.code === "forbidden") [rate, time, places].forEach((each) => each.element.remove());
    if (error) return;
    noteDown(data.unreachable);
    const points = plotted(data);
    rate.show(points);
    time.show(points);
    places.show(data);
  });
  watchBatches(watch, undefined, (answer) => {
    const { batches, next } = answer;
    const isPartial = answer.unreachable.length > 0;
    progress.show(batches[0], isPartial);
    fill(failures, failuresPanel(answer));
    const aside = next && h("span.soft", "Only the first by name. Search finds the others.");
    fill(list, h("header", h("h2", "Batches"), aside), batchTable(batches, isPartial));
    list.hidden = batches.length < 2;
  });
  return [
    h("div.row", progress.element, rate.element, time.element),
    places.element,
    h("div.row.wide", waitsCard(watch), failures),
    list,
  ];
}

export function batchPage({ batch, ...fields }, watch) {
  const progress = new Progress();
  const failures = loading(".failures", "Failures");
  const actions = new Actions(batch);
  const launches = new Launches(batch, fields);
  failures.onclick = ({ target }) => {
    if (target.dataset.error) actions.propose({ action: "retry", error: target.dataset.error });
  };
  watchBatches(watch, batch, (answer) => {
    const [found] = answer.batches;
    const isPartial = answer.unreachable.length > 0;
    if (found || isPartial) progress.show(found, isPartial);
    else fill(progress.element, empty("No launch has been recorded in this batch, or it has been forgotten."));
    const isRunning = found?.running + found?.launchers_sending > 0 || isPartial;
    actions.show({ isHeld: found?.held > 0, isRunning, isOver: !found && !isPartial });
    launches.follow(found, answer.groups, actions.performed);
    fill(failures, failuresPanel(answer, me.may_change));
  });
  return [
    h("div.heading", h("nav", h("a", { href: "#" }, "Overview"), " / batch"), h("h1", batch)),
    actions.element,
    progress.element,
    failures,
    launches.element,
  ];
}

export function foreignPage() {
  return [
    h("div.heading", h("nav", h("a", { href: "#" }, "Overview"))),
    h("section.card", empty(`Nothing was found: this link is to a batch that does not belong to ${me.owner}.`)),
  ];
}

function loading(selector, title) {
  return card(selector, title, null, empty("Loading…"));
}

function silentNodes({ unreachable }) {
  if (unreachable.length === 0) return null;
  return `${names(unreachable)} did not answer, so any work that goes on there is not counted.`;
}

function waitsCard(watch) {
  const element = loading(".waits", "Long waits");
  const ask = () => get(["stuck"]);
  watch({ ask, everyMs: WAITS_EVERY_MS, gaps: silentPlaces }, ({ data }) => {
    if (data) fill(element, waitsPanel(data));
  });
  return element;
}

/** Gives one batch or all, with the causes of their failures, which are seldom fetched unless they may have changed. */
function watchBatches(watch, batch, draw) {
  let listed = { counts: null, atMs: 0, groups: [], plans: [], unreachable: [] };
  const ask = async () => {
    const answer = await (batch ? findBatch(batch) : get(["batches"]));
    const batches = byInterest(answer.batches);
    // A plan that has failed counts as a launcher that has stopped.
    const troubles = (batch) => [batch.held, batch.failed, batch.failed_children, batch.launchers_stopped];
    const failing = batches.filter((batch) => troubles(batch).some(Boolean));
    const chosen = failing.slice(0, FAILING_BATCHES_MAX);
    const counts = JSON.stringify(chosen.map((each) => [each.name, troubles(each)]));
    const isOld = performance.now() - listed.atMs > FAILURES_EVERY_MS;
    // A retried launch may be held again for another error, which changes no count.
    const isAnyHeld = chosen.some(({ held }) => held > 0);
    if (counts !== listed.counts || isAnyHeld || isOld || listed.unreachable.length > 0) {
      listed = { counts, atMs: performance.now(), ...(await fetchFailures(chosen)) };
    }
    const unreachable = [...new Set([...answer.unreachable, ...listed.unreachable])];
    const { groups, plans } = listed;
    return { groups, plans, unlisted: failing.length - chosen.length, batches, next: answer.next, unreachable };
  };
  watch({ ask, everyMs: BATCHES_EVERY_MS, gaps: silentPlaces }, ({ data, error }) => {
    if (!error) draw(data);
  });
}

async function fetchFailures(batches) {
  const all = { groups: [], plans: [], unreachable: [] };
  for (const { name } of batches) {
    const { groups, plan_error, unreachable } = await get(["batches", name, "failures"]);
    if (plan_error) all.plans.push({ batch: name, error: plan_error });
    all.groups.push(...groups.map((group) => ({ batch: name, ...group })));
    all.unreachable.push(...unreachable);
  }
  return all;
}

/** Idle time before the work began would only squeeze it. */
function plotted({ history, step_seconds }) {
  const firstBusy = history.findIndex((sample) => sample.hops_per_second > 0);
  const point = (sample) => ({ at_ms: 1000 * (sample.time + step_seconds), ...sample });
  return history.slice(Math.max(0, firstBusy - 1)).map(point);
}

function hopRatePlot() {
  const series = [{ value: (sample) => sample.hops_per_second }];
  return new Plot({ title: "Hops per second", series, format: count, formatTick: short });
}

function hopTimePlot() {
  const series = [
    { label: "p50", value: (sample) => sample.hop_ms_p50 },
    { label: "p99", value: (sample) => sample.hop_ms_p99 },
  ];
  return new Plot({ title: "Hop time", series, format: milliseconds, range: logarithmic });
}
