// Who is signed in, and the requests that show it.
//
// The page never keeps a token, because whoever takes the port of a stopped node gets all that it
// sends or has stored. It exchanges a link's pass, or a token that is typed in, for a session's pass,
// which ends with the node's process. A session lasts while one of its tabs is open. Each holds a
// lock that is named after it, which is how a new tab finds them all.

const KEY = "session";
/** A node answers within seconds with what it could reach, so by now it is frozen or cut off. */
const REQUEST_TIMEOUT_MS = 8000;
/** Unless the node is told to wait less for a place than that, a silent place would pass for a silent node. */
const WAIT_SECONDS = 3;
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

/** Whose session this is. */
export const me = { owner: null, may_change: false };

/** By the names of other nodes. They outlive this node, so they are never stored or given to another tab. It is null until the node has given some. */
let onward = null;
let lock = new AbortController();

/** `{pass, identity}`, or null if nobody is signed in. */
export function session() {
  return JSON.parse(sessionStorage.getItem(KEY));
}

export function setSession(given) {
  sessionStorage.clear();
  lock.abort();
  onward = null;
  if (!given) return;
  const text = JSON.stringify(given);
  sessionStorage.setItem(KEY, text);
  Object.assign(me, given.identity);
  const { signal } = (lock = new AbortController());
  const released = new Promise((resolve) => signal.addEventListener("abort", resolve));
  // A browser has no locks for plain HTTP at a name other than the loopback's. Each tab then signs in by itself.
  navigator.locks?.request(text, { mode: "shared" }, () => released);
}

/** A token must not be kept, and a link's pass must not stay good in the history. A typed pass is neither. */
export async function signIn(secret, isTyped) {
  const ask = (method, segments, shown) => {
    const options = { method, headers: headersFor(shown), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    return send(segments, {}, options, (response) => response.json());
  };
  const isKept = isTyped && /^pass-[^.]*$/.test(secret);
  const pass = isKept ? secret : (await ask("POST", ["passes", "redeem"], secret)).token;
  setSession({ pass, identity: await ask("GET", ["me"], pass) });
}

export function describe({ owner, may_change, label }) {
  const details = [!may_change && "reader", label !== "operator.token" && label].filter(Boolean);
  return (owner ?? "the operator") + (details.length > 0 ? ` (${details.join(", ")})` : "");
}

/** One session for each identity that the open tabs have. */
export async function openSessions() {
  const all = (await navigator.locks?.query())?.held.map(({ name }) => JSON.parse(name)) ?? [];
  return [...new Map(all.map((each) => [JSON.stringify(each.identity), each])).values()];
}

/** In every tab of this node. They show `note`. */
export function signOutEverywhere(note) {
  tabs.postMessage({ note });
  signOut();
}

export function onSignOutElsewhere(show) {
  tabs.onmessage = ({ data }) => {
    signOut();
    show(data.note);
  };
}

function signOut() {
  // If the node does not hear of it, the pass is still gone from this browser.
  if (session()) send(["passes", "end"], {}, { method: "POST", keepalive: true }, () => {}).catch(() => {});
  setSession(null);
}

export async function renewOnwardPasses() {
  const asked = session()?.pass;
  const answer = asked && (await post(["passes", "onward"]).catch(() => null));
  if (answer && asked === session()?.pass) onward = new Map(answer.passes.map((pass) => [pass.node, pass]));
}

export function onwardPass(node) {
  return onward?.get(node)?.token;
}

/** In a large cluster, only some nodes have a pass. */
export function mayBeUp(node) {
  return onward === null || onward.get(node)?.seems_down === false;
}

/** `get(["batches", name], {after})` gives the JSON of `/v1/batches/NAME?after=…`. */
export function get(segments, query = {}, parse = JSON.parse, waitSeconds = WAIT_SECONDS) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return send(segments, query, { signal, ...waiting(waitSeconds) }, async (response) => parse(await response.text()));
}

/** `waitSeconds` is how long the node may wait for a place. */
export function post(segments, body, waitSeconds) {
  const options = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(LONG_TIMEOUT_MS) };
  return send(segments, {}, { ...options, ...waiting(waitSeconds) }, (response) => response.json());
}

/** Gives `take` each line of a stream of JSON, until it returns false. Returns whether the stream was read to its end. */
export function readLines(segments, take, query = {}, waitSeconds) {
  const options = { signal: AbortSignal.timeout(LONG_TIMEOUT_MS), ...waiting(waitSeconds) };
  return send(segments, query, options, async (response) => {
    let rest = "";
    for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
      const lines = (rest + text).split("\n");
      rest = lines.pop();
      if (!lines.filter(Boolean).every((line) => take(JSON.parse(line)))) return false;
    }
    return true;
  });
}

function waiting(waitSeconds) {
  return waitSeconds && { headers: { ...headersFor(session()?.pass), "Waypoint-Timeout": waitSeconds } };
}

function headersFor(secret) {
  return { Authorization: `Bearer ${encodeURI(secret)}`, "Content-Type": "application/json" };
}

async function send(segments, query, options, read) {
  const given = Object.entries(query).flatMap(([name, values]) => [values ?? []].flat().map((value) => [name, value]));
  const url = `../v1/${segments.map(encodeSegment).join("/")}?${new URLSearchParams(given)}`;
  const headers = headersFor(session()?.pass);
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
