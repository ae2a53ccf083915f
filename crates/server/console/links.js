// Addresses. All that picks a page is in the fragment, as `#batch=monday&id=a1`, so a link can be
// shared, and works at any node.

import { h } from "./dom.js";
import { me } from "./session.js";

function written() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** `batch` is the name by which this token knows the batch. If the batch is somebody else's, `isForeign` is set. */
export function here() {
  const { batch, ...fields } = written();
  const isForeign = Boolean(batch) && !batch.startsWith(ownersPrefix());
  return { ...fields, isForeign, batch: isForeign ? undefined : batch?.slice(ownersPrefix().length) };
}

export function address(fields) {
  return fragment({ ...fields, batch: fields.batch && ownersPrefix() + fields.batch });
}

/** This page's address with some fields changed. Its batch keeps its owner, whoever is signed in. */
export function amended(fields) {
  return fragment({ ...written(), ...fields });
}

function fragment(fields) {
  const given = Object.entries(fields).filter(([, value]) => value !== undefined);
  return `#${new URLSearchParams(given)}`;
}

/** An address has a batch's full name: `@OWNER/NAME`, or the name alone for a batch of the operator's. */
function ownersPrefix() {
  return me.owner === null ? "" : `@${me.owner}/`;
}

/** Changes the address without loading a page, or adding to the history. */
export function amend(fields) {
  history.replaceState(null, "", amended(fields));
}

export function batchLink(batch) {
  return h("a.name", { href: address({ batch }), title: batch }, batch);
}

export function launchLink(batch, id) {
  return h("a.name", { href: address({ batch, id }), title: `${id} of ${batch}` }, id);
}
