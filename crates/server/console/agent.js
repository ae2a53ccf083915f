// One launch: its agents, and for one of them what it waits for, its path, its source and its stack.
// A launch that has ended shows its outcome, and a failed one the stack that it failed with.

import { Actions } from "./actions.js";
import { badge, card, empty, facts, fill, h, prose, table } from "./dom.js";
import { UNKNOWN, bytes, count, jsonAt, plural } from "./format.js";
import { statusBadge } from "./launches.js";
import { address, batchLink } from "./links.js";
import { silentPlaces } from "./notices.js";
import { get } from "./session.js";
import { listing } from "./source.js";
import { timelinePanel } from "./timeline.js";

/** Finding an agent asks every place. */
const EVERY_MS = 3000;
const TEXT_CHARACTERS_MAX = 50_000;
/** The waits that are the cluster's doing, and not the program's. */
const HELD_UP = ["in_doubt", "home", "reporting", "table", "refused"];
const GONE_CODES = ["forgotten", "no_such_launch"];
/** These failures discard their step. */
const DROPPING_ERRORS = ["BudgetExceeded", "Unsupported"];

/** While an id's registrar does not answer, the answer for it may show neither a home nor an agent. */
export function exists(launch) {
  return Boolean(launch?.home ?? launch?.agents.length);
}

function hasEnded({ status }) {
  return status === "done" || status === "failed";
}

export function agentPage({ batch, id, agent }, watch) {
  const status = h("span.heading");
  const body = h("div.stack", h("section.card", empty("Loading…")));
  const actions = new Actions(batch, id);
  let launch = null;
  /** Counted from the outermost. Until one is chosen, the innermost that has source is shown. */
  let frameIndex = null;

  const shownAgent = () => agent ?? (launch && !hasEnded(launch) ? launch.agents[0]?.id : undefined) ?? "main";
  const timeline = timelinePanel({ batch, id, agent }, shownAgent, watch);
  const draw = () => {
    timeline.draw();
    const before = body.querySelector(".current")?.dataset.line;
    fill(status, statusBadges(launch));
    actions.show({ isHeld: launch.status === "held", isRunning: launch.status === "running", isOver: hasEnded(launch) });
    fill(body, launchPanels(launch, agent, frameIndex));
    const current = body.querySelector(".current");
    if (current && current.dataset.line !== before) centre(current);
  };
  body.onclick = ({ target }) => {
    const chosen = target.closest("[data-frame]");
    if (!chosen) return;
    frameIndex = Number(chosen.dataset.frame);
    draw();
  };
  const ask = () => inspect(["batches", batch, "launches", id, "agents"], agent);
  watch({ ask, everyMs: EVERY_MS, gaps: silentPlaces }, (feed) => {
    if (feed.error?.code === "forgotten") feed.stop();
    if (feed.data === null || GONE_CODES.includes(feed.error?.code)) {
      feed.data = null;
      fill(status);
      actions.show({ isOver: true });
      return fill(body, h("section.card", empty(prose(feed.error.message))));
    }
    launch = feed.data;
    if (hasEnded(launch) && launch.unreachable.length === 0) feed.stop();
    draw();
  });
  const breadcrumbs = h("nav", h("a", { href: "#" }, "Overview"), " / ", batchLink(batch), " / launch");
  return [h("div.heading", breadcrumbs, h("h1", id), status), actions.element, body, timeline.element];
}

/** Only the first few agents come with their frames, so a later one must be asked for by name. */
async function inspect(route, agent) {
  const launch = await get(route, {}, parseLaunch);
  const listed = launch.agents.find(({ id }) => id === agent);
  if (!agent || hasEnded(launch) || listed?.frames.length > 0) return launch;
  const [found] = (await get(route, { agent })).agents;
  if (listed) Object.assign(listed, found);
  else if (found) launch.agents.push(found);
  return launch;
}

/** The result is taken from the text, because parsing turns `1.0` into `1`, rounds large integers and reorders keys. */
function parseLaunch(text) {
  const launch = JSON.parse(text);
  if (launch.outcome) launch.resultText = jsonAt(text, ["outcome", "result"], TEXT_CHARACTERS_MAX);
  return launch;
}

function statusBadges({ status, home, stopping, outcome }) {
  if (status === "unknown") return badge("warn", home ? "its home does not answer" : "unknown");
  return [statusBadge(status, outcome?.failures), stopping && !outcome && badge("warn", "stopping")];
}

function launchPanels(launch, agentId, frameIndex) {
  const held = launch.status === "held" && launch.outcome ? heldReports(launch) : [];
  const isOnlyMain = held[0]?.agent === "main" && launch.agents.length === 1;
  if (hasEnded(launch)) return outcomePanels(launch, frameIndex);
  // A held launch's outcome has only the agents that are held.
  if (isOnlyMain) return [outcomePanels(launch, frameIndex), failedAgents(launch.failures, launch.unlisted_failures)];
  if (!exists(launch)) {
    return h("section.card", empty("No place that answered knows of such a launch."));
  }
  const agent = agentId ? launch.agents.find(({ id }) => id === agentId) : launch.agents[0];
  const absent = "The agent was not found just now: it has ended, is on the move, or is out of reach.";
  return [
    held.length > 0 && [h("h2", "Held agents"), held.map(report)],
    agent ? summary(launch, agent) : h("section.card", empty(absent)),
    h("div.stack", agent && !isOutOfSight(launch, agent) && stackPanels(agent, launch.sources, frameIndex)),
    launch.agents.length + launch.unlisted > 1 && agentList(launch, agent),
    failedAgents(launch.failures, launch.unlisted_failures),
    launch.outcome && outputPanels(launch.outcome),
  ];
}

/** A held launch's outcome is itself the report on one held agent, unnamed: the one that its other reports leave out. */
function heldReports({ outcome, agents, unlisted }) {
  const isNamed = (id) => outcome.failures.some(({ agent }) => agent === id);
  const rest = agents.filter(({ id, wait }) => wait.cause === "held" && !isNamed(id));
  const agent = unlisted === 0 && rest.length === 1 ? rest[0].id : null;
  return [{ ...outcome, agent }, ...outcome.failures];
}

/** Only its home has told of it, which knows no more than what it waits for, and where. */
function isOutOfSight({ unreachable }, { place, frames }) {
  return unreachable.includes(place) && frames.length === 0;
}

function summary(launch, agent) {
  const tone = HELD_UP.includes(agent.wait.cause) ? ".attention" : "";
  const isUnseen = isOutOfSight(launch, agent);
  return h(
    "section.card.summary",
    facts([
      ["Now", h(`span.wait${tone}`, agent.wait.text)],
      ["At", agent.place],
      ["Agent", agent.id],
      ["Hops", isUnseen ? UNKNOWN : count(agent.hops)],
      ["Saved state", isUnseen || agent.bytes === 0 ? UNKNOWN : bytes(agent.bytes)],
      ["Home", launch.home ?? UNKNOWN],
    ]),
    !isUnseen && path(agent.path, agent.wait.cause === "in_doubt" && agent.wait.towards),
  );
}

function path({ places, left_out }, towards) {
  const stop = (place, index) => [
    index === 1 && left_out > 0 && h("li.soft", `${count(left_out)} more`),
    h(index === places.length - 1 ? "li.here" : "li", h("span", place)),
  ];
  const doubt = towards && h("li.towards", h("span", `${towards} ?`));
  return h("ol.path", { "aria-label": "Path" }, places.map(stop), doubt);
}

function stackPanels({ frames, memory }, sources, frameIndex) {
  if (frames.length === 0) return h("section.card", empty("It has no stack to show yet."));
  const sourceOf = (frame) => sources.find(({ file }) => file === frame.file);
  const innermost = frames.findLast(sourceOf) ?? frames.at(-1);
  const frame = frames[frameIndex] ?? innermost;
  const callers = frames.filter(({ file }) => file === frame.file).map(({ line }) => line);
  const text = sourceOf(frame)?.text;
  const only = h("div.line.current", { "data-line": frame.line }, h("code", frame.source));
  const lines = text ? listing(text, frame.line, callers) : only;
  const aside = h("span.soft", `line ${frame.line}, in ${frame.function}`);
  const buttons = frames.map((each, index) => frameButton(each, index, each === frame));
  return h(
    "div.debugger",
    card(".source", frame.file, aside, h("div.listing", { tabindex: 0 }, lines)),
    h(
      "div.stack",
      card(".frames", "Stack", h("span.soft", "innermost first"), h("div.scroll", buttons.reverse())),
      card(".variables", "Variables", h("span.soft", `of ${frame.function}`), variables(frame)),
      memory?.holders.length > 0 ? memoryCard(memory) : null,
    ),
  );
}

function frameButton(frame, index, isChosen) {
  const attributes = { "data-frame": index, "aria-pressed": `${isChosen}` };
  const where = h("span.soft", `${frame.file}:${frame.line}`);
  return h("button.frame", attributes, h("code", frame.function), where);
}

function variables(frame) {
  const pairs = Object.entries(frame.variables);
  const pair = ([name, value]) =>
    h("div", h("dt", h("code", name)), h("dd", { tabindex: 0 }, h("code", value)));
  return pairs.length > 0 ? h("dl", pairs.map(pair)) : empty("None.");
}

function memoryCard({ total_bytes, holders, is_complete }) {
  const total = h("span.soft", `${is_complete ? "" : "at least "}${bytes(total_bytes)} in all`);
  const name = ({ variable }) => (variable === null ? "unfinished expressions" : h("code", variable));
  const row = (holder) => [name(holder), h("span.soft", holder.function), bytes(holder.bytes)];
  return card(".memory", "Memory", total, table(["Held by", "In", "#Size"], holders.map(row)));
}

function agentList({ batch, id, agents, unlisted, unreachable }, shown) {
  const link = (agent) => h("a", { href: address({ batch, id, agent }) }, agent);
  const row = (agent) => [
    agent === shown ? h("b", agent.id) : link(agent.id),
    agent.place,
    agent.wait.text,
    isOutOfSight({ unreachable }, agent) ? UNKNOWN : count(agent.hops),
  ];
  const aside = h("span.soft", unlisted > 0 && `${count(unlisted)} more not listed`);
  const list = table(["Agent", "At", "Now", "#Hops"], agents.map(row));
  return card(".agents", "Agents", aside, h("div.scroll", list));
}

function outcomePanels({ outcome, resultText, sources }, frameIndex) {
  const { error, state, failures, dead_letters } = outcome;
  const letters = dead_letters > 0 && badge("warn", plural(dead_letters, "dead letter"));
  return [
    error ? report(outcome) : card(".result", "Result", letters, block(resultText)),
    state?.path.places.length > 1 && card("", "Path", null, path(state.path)),
    state?.frames.length > 0 && [stateLabel(outcome), stackPanels(state, sources, frameIndex)],
    outputPanels(outcome),
    failedAgents(failures, 0),
  ];
}

function outputPanels(outcome) {
  const { output } = outcome;
  return [
    outcome.output_incomplete && h("p.notice.warn.incomplete", "Lines may be missing from the launch's output."),
    output.length > 0 && card(".output", "Output", null, block(output.join("\n"))),
    outcome.output_after_gap &&
      card("", "Output after a gap", null, block(outcome.output_after_gap.join("\n"))),
  ];
}

function stateLabel({ error, state }) {
  const label = (text) => h("p.notice.warn.earlier", text);
  if (state.unconfirmed) return label("The state below is unconfirmed. It may show a step that never took effect.");
  if (state.stale) return label("Below is the newest state that survives. The agent may have gone further.");
  return (
    DROPPING_ERRORS.includes(error.type) &&
    label("Its last step was dropped, so the line and the variables below are from before that step.")
  );
}

function failedAgents(failures, unlisted) {
  const more = unlisted > 0 && h("p.soft", `${count(unlisted)} more are not listed.`);
  return failures.length > 0 && [h("h2", "Other agents that failed"), failures.map(report), more];
}

function report({ agent, error, place, state }) {
  const aside = agent && h("span.soft", `agent ${agent}`);
  const help = error.help && h("p.help", h("b", "Help: "), prose(error.help));
  // An outcome has no `agent`, and its frames are shown as a stack.
  const frames = agent === undefined ? [] : (state?.frames ?? []);
  const unfolding = (frame) => h("details.variables", h("summary", `Variables of ${frame.function}`), variables(frame));
  return card(".failure", `${error.type} at ${place}`, aside, block(error.traceback || error.message), help, frames.map(unfolding));
}

function block(text) {
  const isCut = text.length > TEXT_CHARACTERS_MAX;
  const rest = isCut && h("i", prose("\n… `waypoint results` prints the whole."));
  return h("pre.block", { tabindex: 0 }, text.slice(0, TEXT_CHARACTERS_MAX), rest);
}

/** Scrolls the listing, and not the page. */
function centre(line) {
  const list = line.parentElement;
  list.scrollTop = line.offsetTop - list.clientHeight / 2;
}
