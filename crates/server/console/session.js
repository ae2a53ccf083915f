// The token, and the requests that carry it.
//
// It is typed in, or comes in the address's fragment, which a browser never sends. It leaves the
// address at once, so that what is copied from there is safe to share, and is kept only for as long
// as the tab is open. A new tab asks the open ones for it.

const KEY = "token";
/** A node answers within seconds with what it could reach, so by now it is frozen or cut off. */
const REQUEST_TIMEOUT_MS = 8000;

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
export async function get(segments, query = {}, parse = JSON.parse) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined);
  const url = `../v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(given)}`;
  const headers = { Authorization: `Bearer ${encodeURI(token())}` };
  const options = { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  let response, body;
  try {
    response = await fetch(url, options);
    body = parse(await response.text());
  } catch (error) {
    throw new Silence(error.message);
  }
  if (!response.ok) throw new Refusal(body.error ?? { message: response.statusText });
  return body;
}
