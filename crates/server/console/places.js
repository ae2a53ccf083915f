// Every place at a glance, as a cell whose shade is its load and whose mark is its health.
//
// A few places take most of the load, so the shades go by its logarithm. The grid is one stop for the
// Tab key, and the arrow keys move within it.

import { badge, card, empty, facts, fill, h, table } from "./dom.js";
import { UNKNOWN, count, duration, plural, short, sum } from "./format.js";
import { amend, here } from "./links.js";

const SHADES = 6;
/** Each shade stands for this many times the load of the one below. */
const SHADE_RATIO = 2.5;
/** Up to this many places, each has room for its name. */
const FEW_PLACES = 60;
const RANKED_MAX = 9;
/** Every hop is in doubt for a moment, and a failover takes a few seconds. */
const LONG_DOUBT_SECONDS = 5;

const MEASURES = { hops_per_second: "Hops/s", agents: "Agents", in_doubt: "In doubt" };
const HEALTHS = {
  healthy: ["good", "Its replicas are all up."],
  degraded: ["warn", "It serves, but the node of one replica is not up."],
  unavailable: ["bad", "No leader answered for it. Hops to it wait until one does."],
  halted: ["bad", "Its disks may lack data, or be the wrong ones. `waypoint status` says what to do."],
};
const NODE_TONES = { up: "good", recovering: "warn", stopping: "warn" };

export class Places {
  #overview = null;
  #measure = Object.hasOwn(MEASURES, here().by) ? here().by : "hops_per_second";
  #chosen = here().place;
  #switch = h("div.switch", { role: "group", "aria-label": "Shade by" });
  #grid = h("div.grid", { role: "toolbar", "aria-label": "Places" });
  #totals = h("span.soft.totals");
  #footer = h("div");
  #details = h("div.place-details");

  constructor() {
    const body = h("div.places-body", h("div", this.#grid, this.#footer), this.#details);
    this.element = card(".places", "Places", [this.#totals, this.#switch], body);
    this.element.onclick = (event) => this.#click(event.target.dataset);
    this.#grid.onkeydown = (event) => this.#move(event);
  }

  show(overview) {
    this.#overview = overview;
    const { places, nodes } = overview;
    const measure = this.#measure;
    const most = Math.max(1, ...places.map((place) => place[measure] ?? 0));
    const chosen = places.find((place) => place.name === this.#chosen);
    const stop = chosen ?? places[0];
    const option = ([key, label]) =>
      h("button.quiet", { "data-measure": key, "aria-pressed": `${key === measure}` }, label);
    const cell = (place) => {
      const label = `${place.name}: ${place.health}. ${MEASURES[measure]}: ${count(place[measure])}`;
      const attributes = {
        "data-place": place.name,
        "data-load": shade(place[measure], most),
        "data-health": place.health,
        "aria-pressed": `${place === chosen}`,
        tabindex: place === stop ? 0 : -1,
        title: label,
      };
      return h("button.cell", attributes, place.name);
    };
    this.#grid.classList.toggle("few", places.length <= FEW_PLACES);
    fill(this.#totals, doubtInAll(places));
    fill(this.#switch, Object.entries(MEASURES).map(option));
    fill(this.#grid, places.map(cell));
    fill(this.#footer, legend(places, most), nodeStrip(nodes));
    fill(this.#details, chosen ? details(chosen, nodes) : ranking(places, measure));
  }

  #click({ measure, place }) {
    if (measure) this.#measure = measure;
    else if (place === undefined) return;
    else this.#chosen = place === this.#chosen ? undefined : place || undefined;
    amend({ place: this.#chosen, ...(measure && { by: measure }) });
    this.show(this.#overview);
  }

  #move(event) {
    if (event.key === "Escape") return this.#click({ place: "" });
    const columns = getComputedStyle(this.#grid).gridTemplateColumns.split(" ").length;
    const steps = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns };
    const cells = [...this.#grid.children];
    const next = cells[cells.indexOf(event.target) + steps[event.key]];
    if (!next) return;
    event.preventDefault();
    next.focus();
    if (next.dataset.place !== this.#chosen) this.#click(next.dataset);
  }
}

function shade(load, most) {
  if (!(load > 0)) return 0;
  return Math.max(1, SHADES - Math.floor(Math.log(most / load) / Math.log(SHADE_RATIO)));
}

function legend(places, most) {
  const ramp = Array.from({ length: SHADES + 1 }, (_, load) => h("i.cell", { "data-load": load }));
  const key = (health) => {
    const number = sum(places, (place) => Number(place.health === health));
    const mark = h("i.cell", { "data-health": health, "data-load": 2 });
    return (number > 0 || health !== "halted") && h("span", mark, `${count(number)} ${health}`);
  };
  return h("div.legend", h("span", "0", ramp, short(most)), Object.keys(HEALTHS).map(key));
}

/** Agents are not summed: one that has just been accepted still counts at its source too. */
function doubtInAll(places) {
  const doubts = sum(places, (place) => place.in_doubt);
  const oldest = Math.max(0, ...places.map((place) => place.oldest_doubt_seconds ?? 0));
  const age = doubts > 0 ? `, the oldest for ${duration(oldest)}` : "";
  const doubt = oldest > LONG_DOUBT_SECONDS ? "b.attention" : "span";
  const bound = places.some((place) => place.in_doubt === null) && "At least ";
  return h(doubt, bound, `${plural(doubts, "hop")} in doubt${age}`);
}

function nodeStrip(nodes) {
  const illFirst = nodes.toSorted((one, other) => (one.health === "up") - (other.health === "up"));
  return h("div.nodes", h("span.soft", "Nodes"), illFirst.map(nodeBadge));
}

function nodeBadge({ name, health, leads }) {
  const state = health === "up" ? "" : ` ${health.replace("_", " ")}`;
  const element = badge(NODE_TONES[health] ?? "bad", name + state);
  element.title = `Places that ${name} leads: ${count(leads)}`;
  return element;
}

function details(place, nodes) {
  const [tone, meaning] = HEALTHS[place.health];
  const close = h("button.quiet", { "data-place": "", "aria-label": "Close" }, "×");
  return [
    h("div.heading", h("h3", place.name, " ", badge(tone, place.health)), close),
    facts([
      ["Leader", place.leader ?? UNKNOWN],
      ["Nodes", nodes.filter(({ name }) => place.nodes.includes(name)).map(nodeBadge)],
      ["Hops per second", count(place.hops_per_second)],
      ["Agents", count(place.agents)],
      ["Capacity", count(place.capacity)],
      ["Hops in doubt", count(place.in_doubt)],
      ["Oldest doubt", place.in_doubt ? duration(place.oldest_doubt_seconds) : UNKNOWN],
      ["Launches homed here", count(place.launches_running)],
    ]),
    h("p.soft", meaning),
  ];
}

/** Those that do not serve come first, and then the busiest. */
function ranking(places, measure) {
  const rank = (place) => (HEALTHS[place.health][0] === "bad" ? Number.MAX_VALUE : place[measure]);
  const notable = places.filter((place) => rank(place) > 0);
  if (notable.length === 0) return empty("Choose a place to see its figures.");
  const ranked = notable.sort((one, other) => rank(other) - rank(one)).slice(0, RANKED_MAX);
  const row = (place) => [
    h("button.link.name", { "data-place": place.name }, place.name),
    rank(place) === Number.MAX_VALUE ? badge("bad", place.health) : count(place[measure]),
  ];
  return table(["Place", `#${MEASURES[measure]}`], ranked.map(row));
}
