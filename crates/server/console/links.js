// Addresses. All that picks a page is in the fragment, as `#batch=monday&id=a1`, so a link can be
// shared, and works at any node.

import { h } from "./dom.js";
import { me } from "./session.js";

export function here() {
  const fields = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (fields.batch?.startsWith(ownersPrefix())) fields.batch = fields.batch.slice(ownersPrefix().length);
  return fields;
}

export function address(fields) {
  const batch = fields.batch && ownersPrefix() + fields.batch;
  const given = Object.entries({ ...fields, batch }).filter(([, value]) => value !== undefined);
  return `#${new URLSearchParams(given)}`;
}

/** An address has the name by which the operator knows a batch, so that it works for both. */
function ownersPrefix() {
  return me.owner === null ? "" : `@${me.owner}/`;
}

/** Changes the address without loading a page, or adding to the history. */
export function amend(fields) {
  history.replaceState(null, "", address({ ...here(), ...fields }));
}

export function batchLink(batch) {
  return h("a.name", { href: address({ batch }), title: batch }, batch);
}

export function launchLink(batch, id) {
  return h("a.name", { href: address({ batch, id }), title: `${id} of ${batch}` }, id);
}
