// The token, and the requests that carry it.
//
// It is typed in, or fetched with the pass in a link. It is never in an address, because a browser
// keeps those in its history. It is kept only for as long as the tab is open. A new tab asks the open
// ones for it.

const KEY = "token";
/** A node answers within seconds with what it could reach, so by now it is frozen or cut off. */
const REQUEST_TIMEOUT_MS = 8000;
/** For work whose length depends on the size of a batch. */
const LONG_TIMEOUT_MS = 120_000;
const NAME_BYTES_MAX = 256;

const tabs = new BroadcastChannel("session");

/** The node answered, with one of the API's error codes. */
export class Refusal extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** The node did not answer. */
export class Silence extends Error {}

/** Whose token this is, once the node has said so. */
export const me = { owner: null, may_change: false };

export function token() {
  return sessionStorage.getItem(KEY);
}

export function setToken(secret) {
  if (secret) sessionStorage.setItem(KEY, secret);
  else sessionStorage.removeItem(KEY);
}

/** Exchanges a link's pass for its token. */
export async function redeem(pass) {
  const options = { method: "POST", headers: headersFor(pass), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  setToken((await send(["passes", "redeem"], {}, options, (response) => response.json())).token);
}

/**
 * Splits the token in two for this tab's move to another node, and returns the half for the address.
 * The other is the tab's name, which a later site may see. Each half alone is random.
 */
export function split() {
  const bytes = new TextEncoder().encode(token());
  const pad = crypto.getRandomValues(new Uint8Array(bytes.length));
  window.name = pad.join("-");
  return bytes.map((byte, at) => byte ^ pad[at]).join("-");
}

/** Undoes `split`, unless the browser has cleared the tab's name. */
export function join(half) {
  const [bytes, pad] = [half.split("-"), window.name.split("-")];
  window.name = "";
  if (bytes.length !== pad.length) return;
  setToken(new TextDecoder().decode(Uint8Array.from(bytes, (byte, at) => byte ^ pad[at])));
}

export function signOutEverywhere() {
  setToken(null);
  tabs.postMessage({ secret: null });
}

/** Calls `onChange` when another tab has given this one a token, or has signed out. */
export function shareWithTabs(onChange) {
  tabs.onmessage = ({ data }) => {
    if (data.isAsking) {
      if (token()) tabs.postMessage({ secret: token() });
    } else if (!data.secret || !token()) {
      setToken(data.secret);
      onChange();
    }
  };
  if (!token()) tabs.postMessage({ isAsking: true });
}

/** `get(["batches", name], {after})` gives the JSON of `/v1/batches/NAME?after=…`. */
export function get(segments, query = {}, parse = JSON.parse) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return send(segments, query, { signal }, async (response) => parse(await response.text()));
}

export function post(segments, body) {
  const options = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(LONG_TIMEOUT_MS) };
  return send(segments, {}, options, (response) => response.json());
}

/** Gives `take` each line of a stream of JSON, until it returns false. Returns whether the stream was read to its end. */
export function readLines(segments, take) {
  return send(segments, {}, { signal: AbortSignal.timeout(LONG_TIMEOUT_MS) }, async (response) => {
    let rest = "";
    for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
      const lines = (rest + text).split("\n");
      rest = lines.pop();
      if (!lines.filter(Boolean).every((line) => take(JSON.parse(line)))) return false;
    }
    return true;
  });
}

function headersFor(secret) {
  return { Authorization: `Bearer ${encodeURI(secret)}`, "Content-Type": "application/json" };
}

async function send(segments, query, options, read) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined);
  const url = `../v1/${segments.map(encodeSegment).join("/")}?${new URLSearchParams(given)}`;
  const headers = headersFor(token());
  let response, body;
  try {
    response = await fetch(url, { headers, cache: "no-store", ...options });
    body = await (response.ok ? read(response) : response.json());
  } catch (error) {
    throw new Silence(error.message);
  }
  if (!response.ok) throw new Refusal(body.error ?? { message: response.statusText });
  return body;
}

/** The browser would take `.` and `..` out of the path, so the API accepts them padded to beyond a name's length. */
function encodeSegment(segment) {
  return encodeURIComponent(/^\.\.?$/.test(segment) ? "_".repeat(NAME_BYTES_MAX) + segment : segment);
}
