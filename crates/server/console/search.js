// Finds what the search box was given: a place, a batch, a launch's id, or `BATCH ID`.
//
// A launch's record is found by its batch and id together, so a bare id is tried in the batches that
// are most likely to be meant. If just one thing matches, the page goes straight to it.

import { exists } from "./agent.js";
import { card, empty, fill, h, table } from "./dom.js";
import { address } from "./links.js";
import { silentPlaces } from "./notices.js";
import { byInterest } from "./progress.js";
import { Refusal, get } from "./session.js";

const BATCHES_TRIED_MAX = 8;
const MATCHES_MAX = 50;
const PAGES_MAX = 10;
const RETRY_MS = 3000;

export function searchPage({ find }, watch) {
  const results = card(".results", "Searching…", null);
  watch({ ask: () => search(find), everyMs: RETRY_MS, gaps: silentPlaces }, (feed) => {
    if (feed.error) return;
    const { matches, unreachable } = feed.data;
    if (unreachable.length === 0) feed.stop();
    if (matches.length === 1) return location.replace(matches[0].href);
    const row = ({ kind, name, href }) => [h("a", { href }, name), kind];
    const where = unreachable.length > 0 ? " at the places that answered" : "";
    const hint = `Nothing matches${where}. An id alone is looked for in ${BATCHES_TRIED_MAX} batches at most: \
                  give the batch, a space, and the id.`;
    fill(results, matches.length > 0 ? table(["Name", "What"], matches.map(row)) : empty(hint));
  });
  const breadcrumbs = h("nav", h("a", { href: "#" }, "Overview"), " / search");
  return [h("div.heading", breadcrumbs, h("h1", find)), results];
}

async function search(text) {
  const [listed, named, overview] = await Promise.all([
    get(["batches"]),
    findBatch(text).catch(noMatch),
    get(["overview"]).catch(noMatch),
  ]);
  const known = byInterest([...listed.batches, ...(named?.batches ?? [])]).map(nameOf);
  const batches = [...new Set(known)];
  const guesses = batches.slice(0, BATCHES_TRIED_MAX).map((batch) => ({ batch, id: text }));
  guesses.push(...splits(text, batches));
  const launches = await Promise.all(guesses.map(findLaunch));
  const places = overview?.places.map(nameOf) ?? [];
  const matches = [
    ...launches.filter(exists).map(({ batch, id }) => match(`launch of ${batch}`, id, { batch, id })),
    ...matching(batches, text).map((name) => match("batch", name, { batch: name })),
    ...matching(places, text).map((name) => match("place", name, { place: name })),
  ];
  const unreachable = [listed, ...launches].flatMap((answer) => answer?.unreachable ?? []);
  return { matches, unreachable: [...new Set(unreachable)] };
}

/** The ways to read a text as `BATCH ID`, each of which may have spaces. Those with a known batch come first. */
function splits(text, known) {
  const split = ({ 0: space, index }) => ({ batch: text.slice(0, index), id: text.slice(index + space.length) });
  const isKnown = ({ batch }) => known.includes(batch);
  const all = [...text.matchAll(/\s+/g)].map(split).filter(({ batch, id }) => batch && id);
  return all.sort((one, other) => isKnown(other) - isKnown(one)).slice(0, BATCHES_TRIED_MAX);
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
  return names.filter((name) => name.includes(text)).slice(0, MATCHES_MAX);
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
