// Addresses. All that picks a page is in the fragment, as `#batch=monday&id=a1`, so a link can be
// shared, and works at any node.

import { h } from "./dom.js";

export function here() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

export function address(fields) {
  const given = Object.entries(fields).filter(([, value]) => value !== undefined);
  return `#${new URLSearchParams(given)}`;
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
