// The token, and the requests that carry it.
//
// It is typed in, or comes in the address's fragment, which a browser never sends. It leaves the
// address at once, so that what is copied from there is safe to share, and is kept only for as long
// as the tab is open. A new tab asks the open ones for it.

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

async function send(segments, query, options, read) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined);
  const url = `../v1/${segments.map(encodeSegment).join("/")}?${new URLSearchParams(given)}`;
  const headers = { Authorization: `Bearer ${encodeURI(token())}`, "Content-Type": "application/json" };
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
