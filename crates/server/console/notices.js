// Says how far the page can be trusted: whether it is live, partial or stale, and why.

import { badge, fill, h, prose } from "./dom.js";
import { clock, duration, names } from "./format.js";
import { headline } from "./headline.js";
import { Silence, get, mayBeUp, onwardPass, signOutEverywhere } from "./session.js";
import { amended } from "./links.js";

const OTHER_NODES_MAX = 8;
/** These are answers, which the page that asked explains. */
const EXPECTED_CODES = ["forbidden", "forgotten", "no_such_launch"];

/** Learned while this node answers, for when it does not. */
let nodes = [];

/** The names of those that were down when this node last said. */
let down = [];

export async function learnNodes() {
  const map = await get(["map"]).catch(() => null);
  nodes = map?.nodes.filter((node) => node.membership.toLowerCase() !== "removed") ?? nodes;
}

export function noteDown(names) {
  down = names;
}

/** For an answer that was gathered from the places. */
export function silentPlaces({ unreachable }) {
  if (unreachable.length === 0) return null;
  return `${names(unreachable)} did not answer: what is there is not counted or shown.`;
}

export function showNotices(feeds) {
  const answered = feeds.filter((feed) => feed.data !== null);
  const stale = answered.filter((feed) => feed.isStale);
  const gaps = [...new Set(answered.map((feed) => feed.gaps(feed.data)).filter(Boolean))];
  const errors = feeds.map((feed) => feed.error).filter(Boolean);
  const isSilent = errors.some((error) => error instanceof Silence);
  const refusals = errors.filter((error) => !EXPECTED_CODES.includes(error.code));
  const since = Math.min(...stale.map((feed) => feed.answeredAt));
  const age = stale.length > 0 ? ` What you see is from ${clock(since)}.` : "";

  const trouble = answered.map(({ data }) => data.step_seconds && headline(data)).find(Boolean);

  let notice = null;
  if (isSilent) notice = ["bad", `${thisNode()} does not answer.`, age, otherNodes()];
  else if (refusals.length > 0) notice = ["bad", "Cannot refresh:", prose(`${refusals[0].message}.`), age];
  else if (trouble) notice = [...trouble, gaps.join(" ")];
  else if (gaps.length > 0) notice = ["warn", "This view is partial.", gaps.join(" ")];
  const [tone, title, ...rest] = notice ?? [];
  const element = notice && h(`p.notice.${tone}`, h("b", prose(title)), " ", rest);
  fill(document.querySelector("#notices"), element);

  let state = answered.some((feed) => !feed.isStopped) && badge("good", "Live");
  if (gaps.length > 0) state = badge("warn", "Partial");
  if (stale.length > 0) state = badge("bad", `Stale for ${duration((Date.now() - since) / 1000)}`);
  fill(document.querySelector("#freshness"), state && [`via ${thisNode()}`, state]);
  document.body.classList.toggle("stale", stale.length > 0);
}

function thisNode() {
  return nodes.find(isThisNode)?.name ?? location.host;
}

/** Buttons, since the address of a link could be copied with its pass. */
function otherNodes() {
  const others = nodes.filter((node) => !isThisNode(node) && !down.includes(node.name) && mayBeUp(node.name));
  const button = (node) => h("button", { value: node.http_address, click: moveTo }, node.name);
  return others.length > 0 && [" Carry on at", others.slice(0, OTHER_NODES_MAX).map(button)];
}

/** Nothing at the other node could sign this browser out here, so that is done now. */
function moveTo({ target }) {
  const fragment = amended({ token: onwardPass(target.textContent) });
  signOutEverywhere(`The session has moved to ${target.textContent}.`);
  location.assign(`${location.protocol}//${target.value}/console/${fragment}`);
}

// A browser has its own spelling of an address, such as one without the port 443.
function isThisNode(node) {
  return new URL(`${location.protocol}//${node.http_address}`).host === location.host;
}
