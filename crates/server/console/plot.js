// A plot of a few series over time, in SVG. A value that is missing leaves a gap. The figures above
// it are the latest, or those under the pointer. A band marks the points that are `partial`.

import { card, fill, h, svg } from "./dom.js";
import { clock } from "./format.js";

const HEIGHT = 132;
const MARGIN = { top: 8, right: 4, bottom: 20, left: 48 };
const TICK_SPACING_MIN = 90;
const TICK_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600];
const SPAN_MIN_MS = 30_000;

export class Plot {
  #points = [];
  #pointerX = null;
  #figures = h("div.figures");
  #canvas = svg("svg", { height: HEIGHT, role: "img" });

  /** Each of `series` is `{label, value(point)}`, and each point has its time in `at_ms`. */
  constructor({ title, series, format, formatTick = format, range = linear }) {
    Object.assign(this, { series, format, formatTick, range });
    this.element = card(".plot", title, this.#figures, this.#canvas);
    this.#canvas.setAttribute("aria-label", `${title}, over time`);
    this.#canvas.onpointermove = (event) => this.#pointAt(event.offsetX);
    this.#canvas.onpointerleave = () => this.#pointAt(null);
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  show(points) {
    this.#points = points;
    this.#draw();
  }

  #pointAt(x) {
    this.#pointerX = x;
    this.#draw();
  }

  #draw() {
    const points = this.#points;
    if (points.length === 0 || this.#canvas.clientWidth <= 2 * MARGIN.left) return;
    const values = this.series.flatMap(({ value }) => points.map(value));
    const scale = scaleFor(points, this.range(values.filter(Number.isFinite)), this.#canvas.clientWidth);
    const distance = (point) => Math.abs(scale.x(point.at_ms) - this.#pointerX);
    const isPointing = this.#pointerX !== null;
    const nearer = (best, point) => (distance(point) < distance(best) ? point : best);
    const chosen = isPointing ? points.reduce(nearer) : points.at(-1);
    fill(
      this.#canvas,
      svg("g.axis", partialBands(points, scale), valueAxis(scale, this.formatTick), timeAxis(scale)),
      this.series.map(({ value }, index) => curve(points, value, chosen, scale, index)),
    );
    const figure = ({ label, value }, index) =>
      h(`span.series-${index}`, label && h("i", label), h("b", this.format(value(chosen))));
    const when = isPointing && clock(chosen.at_ms);
    fill(this.#figures, h("time", [when, chosen.partial && " partial"]), this.series.map(figure));
  }
}

/** A range gives the axis's `ticks`, and the `share` of its height at which a value lies. */
function linear(values) {
  const most = Math.max(2, ...values);
  const power = 10 ** Math.floor(Math.log10(most));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= most);
  return { ticks: [0, top / 2, top], share: (value) => value / top };
}

/** For times, so that one failover does not flatten all the rest. */
export function logarithmic(values) {
  const powers = values.filter((value) => value > 0).map(Math.log10);
  const low = powers.length > 0 ? Math.floor(Math.min(...powers)) : 0;
  const high = Math.max(low + 1, Math.ceil(Math.max(...powers)));
  const ticks = Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step));
  return { ticks, share: (value) => Math.max(0, Math.log10(value) - low) / (high - low) };
}

function scaleFor(points, { ticks, share }, width) {
  const end = points.at(-1).at_ms;
  const start = Math.min(points[0].at_ms, end - SPAN_MIN_MS);
  const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, HEIGHT - MARGIN.bottom];
  const x = (ms) => left + ((ms - start) / (end - start)) * (right - left);
  const y = (value) => bottom - share(value) * (bottom - MARGIN.top);
  return { start, end, ticks, left, right, bottom, x, y };
}

function partialBands(points, { x, bottom }) {
  const bands = [];
  points.forEach((point, index) => {
    const before = points[index - 1];
    if (!point.partial) return;
    if (!before?.partial) bands.push({ from: x((before ?? point).at_ms) });
    bands.at(-1).to = x(point.at_ms);
  });
  return bands.map(({ from, to }) => svg("rect", { x: from, width: to - from, y: bottom, height: 3 }));
}

function valueAxis({ ticks, left, right, y }, format) {
  return ticks.map((value) => [
    svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
}

function timeAxis({ start, end, right, x }) {
  const fits = (seconds) => x(start + seconds * 1000) - x(start) >= TICK_SPACING_MIN;
  const stepMs = 1000 * (TICK_STEPS_S.find(fits) ?? TICK_STEPS_S.at(-1));
  const ticks = [];
  for (let ms = Math.ceil(start / stepMs) * stepMs; ms <= end; ms += stepMs) {
    if (x(ms) > right - TICK_SPACING_MIN / 4) break;
    const label = stepMs < 60_000 ? clock(ms) : clock(ms).slice(0, 5);
    ticks.push(svg("text", { x: x(ms), y: HEIGHT - 3, "text-anchor": "middle" }, label));
  }
  return ticks;
}

function curve(points, value, chosen, { x, y, bottom }, index) {
  const runs = [[]];
  for (const point of points) {
    if (Number.isFinite(value(point))) runs.at(-1).push([x(point.at_ms), y(value(point))]);
    else runs.push([]);
  }
  const drawn = runs.filter((run) => run.length > 0);
  const corners = (run) => run.map((pair) => pair.map((each) => each.toFixed(1))).join("L");
  const line = (run) => `M${corners(run)}${run.length === 1 ? "m-2,0h4" : ""}`;
  const area = (run) => `${line(run)}V${bottom}H${run[0][0].toFixed(1)}Z`;
  const hasDot = Number.isFinite(value(chosen));
  return svg(
    `g.series-${index}`,
    svg("path.area", { d: drawn.map(area).join("") }),
    svg("path.line", { d: drawn.map(line).join("") }),
    hasDot && svg("circle", { cx: x(chosen.at_ms), cy: y(value(chosen)), r: 3 }),
  );
}
