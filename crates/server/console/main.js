// The console's frame: signing in, choosing the page, the search box and the theme.
//
// A page is a function of the address's fields and of `watch`, with which it starts its feeds. It
// returns its elements, and fills them as answers come. Leaving the page stops its feeds.

import { agentPage } from "./agent.js";
import { h, prose } from "./dom.js";
import { Feed } from "./feed.js";
import { findPage } from "./find.js";
import { address, amend, here } from "./links.js";
import { learnNodes, showNotices } from "./notices.js";
import { batchPage, foreignPage, overviewPage } from "./pages.js";
import { schedulesPage } from "./schedules.js";
import { searchPage } from "./search.js";
import {
  describe,
  onSignOutElsewhere,
  openSessions,
  renewOnwardPasses,
  session,
  setSession,
  signIn,
  signOutEverywhere,
} from "./session.js";

const NOTICES_EVERY_MS = 1000;
const SIGNED_OUT = "You have signed out.";
/** An onward pass is void once its node has restarted, so it is renewed long before it expires. */
const ONWARD_EVERY_MS = 5000;

const main = document.querySelector("main");
const search = document.querySelector("#search");
const finder = document.querySelector("#find");
const who = document.querySelector("#who");
const signOut = document.querySelector("#sign-out");
const theme = document.querySelector("#theme");

let feeds = [];
let renewal = null;

function showPage(complaint) {
  const { token: pass } = here();
  if (pass) amend({ token: undefined });
  [...feeds, renewal].forEach((feed) => feed?.stop());
  feeds = [];
  showNotices(feeds);
  if (pass) return signInWith(pass);
  search.hidden = finder.hidden = who.hidden = signOut.hidden = !session();
  document.querySelector("#schedules").hidden = !session();
  who.textContent = session() && `Signed in as ${describe(session().identity)}`;
  const fields = here();
  const subject = session() && (fields.find ?? fields.id ?? fields.batch);
  document.title = subject ? `${subject} · Waypoint` : "Waypoint";
  if (!session()) return showSignIn(complaint);
  main.replaceChildren(...choosePage(fields)(fields, watch));
  main.focus({ preventScroll: true });
  learnNodes();
  renewal = new Feed({ ask: renewOnwardPasses, everyMs: ONWARD_EVERY_MS }, () => {});
}

function signInWith(secret, isTyped) {
  // The tab's earlier session may be somebody else's than the link's.
  setSession(null);
  main.replaceChildren();
  who.hidden = true;
  signIn(secret, isTyped).then(showPage, (error) => showPage(`That did not work: ${error.message}.`));
}

/** A new tab joins the open ones only if they leave no doubt as to who is signed in. */
async function start() {
  const open = session() || here().token ? [] : await openSessions();
  setSession(session() ?? (open.length === 1 ? open[0] : null));
  showPage();
}

function choosePage({ find, launches, batch, id, isForeign, page }) {
  if (page === "schedules") return schedulesPage;
  if (isForeign) return foreignPage;
  if (find) return searchPage;
  if (launches !== undefined) return findPage;
  if (batch) return id ? agentPage : batchPage;
  return overviewPage;
}

function watch(question, draw) {
  const feed = new Feed(question, () => {
    if (feed.error?.code === "unauthorized") {
      setSession(null);
      return showPage(`That did not work: ${feed.error.message}.`);
    }
    // An owner's token does not turn into the operator's.
    if (feed.error?.code === "forbidden") feed.stop();
    draw(feed);
    showNotices(feeds);
  });
  feeds.push(feed);
}

function showSignIn(complaint) {
  search.reset();
  // The next user must not begin at this one's page.
  if (complaint === SIGNED_OUT) history.replaceState(null, "", location.pathname);
  const input = h("input", { type: "password", required: "", "aria-label": "Token" });
  const submit = (event) => {
    event.preventDefault();
    signInWith(input.value.trim(), true);
  };
  const others = h("div.actions", { hidden: "" });
  openSessions().then((open) => {
    // After a complaint, they may be this tab's own, which has ended.
    others.hidden = Boolean(complaint) || open.length === 0;
    others.append(...open.map(joinButton));
  });
  const help = ["Paste a token, or open the link that ", h("code", "waypoint console"), " prints."];
  const form = h(
    "form.card.sign-in",
    { submit },
    h("h1", "Sign in"),
    h("p.soft", help, " An owner's token shows that owner's batches."),
    input,
    complaint && h(complaint === SIGNED_OUT ? "p" : "p.error", { role: "alert" }, prose(complaint)),
    h("button.primary", "Open the console"),
    others,
  );
  main.replaceChildren(form);
  input.focus();
}

function joinButton(open) {
  const click = () => {
    setSession(open);
    showPage();
  };
  return h("button.link", { type: "button", click }, `Continue as ${describe(open.identity)}`);
}

function showTheme() {
  const prefersDark = matchMedia("(prefers-color-scheme: dark)").matches;
  const shown = localStorage.getItem("theme") ?? (prefersDark ? "dark" : "light");
  document.documentElement.dataset.theme = shown;
  theme.value = shown === "dark" ? "light" : "dark";
  theme.textContent = shown === "dark" ? "Light" : "Dark";
}

theme.onclick = () => {
  localStorage.setItem("theme", theme.value);
  showTheme();
};
signOut.onclick = () => {
  signOutEverywhere(SIGNED_OUT);
  showPage(SIGNED_OUT);
};
search.onsubmit = (event) => {
  event.preventDefault();
  const find = search.elements.query.value.trim();
  if (find) location.hash = address({ find });
};
document.onkeydown = (event) => {
  if (event.key !== "/" || event.target.matches("input")) return;
  event.preventDefault();
  search.elements.query.select();
  search.elements.query.focus();
};
window.onhashchange = () => {
  showPage();
  scrollTo(0, 0);
};

// A page that the browser has kept for Back missed whatever happened meanwhile.
window.onpageshow = ({ persisted }) => persisted && location.reload();

showTheme();
start();
onSignOutElsewhere(showPage);
setInterval(() => showNotices(feeds), NOTICES_EVERY_MS);
