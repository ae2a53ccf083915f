// Finds what the search box was given: a place, a batch, a launch's id, `BATCH ID`, or a label as `KEY=VALUE`.
//
// A launch's record is found by its batch and id together, so a bare id is tried in every batch, the
// likeliest first. Whatever is left out, the page says so. If nothing is, and just one thing matches,
// it goes straight there.

import { exists } from "./agent.js";
import { card, empty, fill, h, table } from "./dom.js";
import { findLaunches, labelAddress } from "./find.js";
import { plural } from "./format.js";
import { address } from "./links.js";
import { silentPlaces } from "./notices.js";
import { byInterest } from "./progress.js";
import { Refusal, get } from "./session.js";

const AT_ONCE = 8;
/** No further batch is tried after this. */
const SEARCH_MS_MAX = 15_000;
const SPLITS_MAX = 8;
const MATCHES_MAX = 200;
const PAGES_MAX = 10;
const RETRY_MS = 3000;

export function searchPage({ find }, watch) {
  const results = card(".results", "Searching…", null);
  watch({ ask: () => search(find, results), everyMs: RETRY_MS, gaps }, (feed) => {
    if (feed.error) return;
    const { matches, unreachable, leftOut } = feed.data;
    if (unreachable.length === 0) feed.stop();
    if (matches.length === 1 && !leftOut) return location.replace(matches[0].href);
    const row = ({ kind, name, href }) => [h("a", { href }, name), kind];
    const where = unreachable.length > 0 ? " at the places that answered" : leftOut ? " in what was searched" : "";
    const unlisted = matches.length - MATCHES_MAX;
    fill(
      results,
      matches.length > 0 ? table(["Name", "What"], matches.slice(0, MATCHES_MAX).map(row)) : empty(`Nothing matches${where}.`),
      unlisted > 0 && empty(`${plural(unlisted, "more match is", "more matches are")} not listed.`),
    );
  });
  const breadcrumbs = h("nav", h("a", { href: "#" }, "Overview"), " / search");
  return [h("div.heading", breadcrumbs, h("h1", find)), results];
}

function gaps(answer) {
  return [silentPlaces(answer), answer.leftOut].filter(Boolean).join(" ");
}

/** It ends early once `results` has left the page. */
async function search(text, results) {
  const [listed, named, overview, labelled] = await Promise.all([
    listBatches(),
    findBatch(text).catch(noMatch),
    get(["overview"]).catch(noMatch),
    text.includes("=") ? findLaunches({ label: text }, 1).catch(noMatch) : null,
  ]);
  const known = byInterest([...listed.batches, ...(named?.batches ?? [])]).map(nameOf);
  const batches = [...new Set(known)];
  const untried = [...splits(text, batches), ...batches.map((batch) => ({ batch, id: text }))];
  const [launches, endsAt] = [[], Date.now() + SEARCH_MS_MAX];
  while (untried.length > 0 && Date.now() < endsAt && results.isConnected) {
    launches.push(...(await Promise.all(untried.splice(0, AT_ONCE).map(findLaunch))));
  }
  const places = overview?.places.map(nameOf) ?? [];
  const matches = [
    ...launches.filter(exists).map(({ batch, id }) => match(`launch of ${batch}`, id, { batch, id })),
    ...matching(batches, text).map((name) => match("batch", name, { batch: name })),
    ...matching(places, text).map((name) => match("place", name, { place: name })),
    ...(labelled?.launches[0] || labelled?.error ? [{ kind: "label", name: text, href: labelAddress(text) }] : []),
  ];
  const unreachable = [listed, ...launches].flatMap((answer) => answer?.unreachable ?? []);
  const skipped = listed.next ? "Some batches were" : plural(untried.length, "batch was", "batches were");
  const leftOut = (listed.next || untried.length > 0) && `${skipped} not searched: give the batch, a space, and the id.`;
  return { matches, unreachable: [...new Set(unreachable)], leftOut };
}

/** `next` is set if there are still more. */
async function listBatches() {
  const all = { batches: [], unreachable: [], next: undefined };
  for (let pages = 0; pages < PAGES_MAX && all.next !== null; pages++) {
    const { batches, unreachable, next } = await get(["batches"], { after: all.next });
    all.batches.push(...batches);
    all.unreachable.push(...unreachable);
    all.next = next;
  }
  return all;
}

/** The ways to read a text as `BATCH ID`, each of which may have spaces. Those with a known batch come first. */
function splits(text, known) {
  const split = ({ 0: space, index }) => ({ batch: text.slice(0, index), id: text.slice(index + space.length) });
  const isKnown = ({ batch }) => known.includes(batch);
  const all = [...text.matchAll(/\s+/g)].map(split).filter(({ batch, id }) => batch && id);
  return all.sort((one, other) => isKnown(other) - isKnown(one)).slice(0, SPLITS_MAX);
}

/** The list of batches with only this one in it, if it exists. The list is by name, a page at a time. */
export async function findBatch(name) {
  let after = [...name].slice(0, -1).join("") || undefined;
  for (let pages = 1; ; pages++) {
    const page = await get(["batches"], { after });
    const batches = page.batches.filter((batch) => batch.name === name);
    after = page.next;
    const isPast = after === null || after > name;
    if (batches.length > 0 || isPast || pages === PAGES_MAX) return { ...page, batches };
  }
}

function findLaunch({ batch, id }) {
  return get(["batches", batch, "launches", id, "agents"]).catch(noMatch);
}

function matching(names, text) {
  if (names.includes(text)) return [text];
  return names.filter((name) => name.includes(text));
}

function match(kind, name, fields) {
  return { kind, name, href: address(fields) };
}

function nameOf({ name }) {
  return name;
}

function noMatch(error) {
  if (!(error instanceof Refusal) || error.code === "unavailable") throw error;
  return null;
}
