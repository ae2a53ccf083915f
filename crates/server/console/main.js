// The console's frame: signing in, choosing the page, the search box and the theme.
//
// A page is a function of the address's fields and of `watch`, with which it starts its feeds. It
// returns its elements, and fills them as answers come. Leaving the page stops its feeds.

import { agentPage } from "./agent.js";
import { h } from "./dom.js";
import { Feed } from "./feed.js";
import { address, amend, here } from "./links.js";
import { learnNodes, showNotices } from "./notices.js";
import { batchPage, foreignPage, overviewPage } from "./pages.js";
import { searchPage } from "./search.js";
import { get, join, me, redeem, setToken, shareWithTabs, signOutEverywhere, token } from "./session.js";

const NOTICES_EVERY_MS = 1000;

const main = document.querySelector("main");
const search = document.querySelector("#search");
const signOut = document.querySelector("#sign-out");
const theme = document.querySelector("#theme");

let feeds = [];
/** The token that `me` describes. */
let identified = null;

function showPage(complaint) {
  const { token: pass, half } = here();
  if (pass || half) amend({ token: undefined, half: undefined });
  if (half) join(half);
  feeds.forEach((feed) => feed.stop());
  feeds = [];
  showNotices(feeds);
  if (pass) return signInWith(pass);
  search.hidden = signOut.hidden = !token();
  const fields = here();
  const subject = fields.find ?? fields.id ?? fields.batch;
  document.title = subject ? `${subject} · Waypoint` : "Waypoint";
  if (!token()) return showSignIn(complaint);
  if (identified !== token()) return identify();
  main.replaceChildren(...choosePage(fields)(fields, watch));
  main.focus({ preventScroll: true });
  learnNodes();
}

function signInWith(pass) {
  main.replaceChildren();
  redeem(pass).then(showPage, (error) => {
    // The tab's earlier token may be somebody else's than the link's.
    setToken(null);
    showPage(`That did not work: ${error.message}.`);
  });
}

function identify() {
  main.replaceChildren();
  watch({ ask: () => get(["me"]), everyMs: NOTICES_EVERY_MS, gaps: () => null }, ({ data }) => {
    if (!data) return;
    Object.assign(me, data);
    identified = token();
    showPage();
  });
}

function choosePage({ find, batch, id, isForeign }) {
  if (isForeign) return foreignPage;
  if (find) return searchPage;
  if (batch) return id ? agentPage : batchPage;
  return overviewPage;
}

function watch(question, draw) {
  const feed = new Feed(question, () => {
    if (feed.error?.code === "unauthorized") {
      setToken(null);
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
  const input = h("input", { type: "password", required: "", "aria-label": "Token" });
  const submit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    showPage();
  };
  const help = ["Paste a token, or open the link that ", h("code", "waypoint console"), " prints."];
  const form = h(
    "form.card.sign-in",
    { submit },
    h("h1", "Sign in"),
    h("p.soft", help, " An owner's token shows that owner's batches."),
    input,
    complaint && h("p.error", { role: "alert" }, complaint),
    h("button.primary", "Open the console"),
  );
  main.replaceChildren(form);
  input.focus();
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
  signOutEverywhere();
  showPage();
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

showTheme();
showPage();
shareWithTabs(showPage);
setInterval(() => showNotices(feeds), NOTICES_EVERY_MS);
