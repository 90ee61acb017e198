// Tiles with the present value and its course since the page was opened.

import { byId, el, fill } from "./dom.js";
import { number, wait } from "./format.js";

const SVG = "http://www.w3.org/2000/svg";
const WINDOW_MS = 300_000;

/** @typedef {Rates & {connections: number, atMs: number}} Sample */
/** @typedef {{title: string, field: keyof Sample, format: (value: number) => string}} Tile */

/** @type {Tile[]} */
const TILES = [
  { title: "Requests a second", field: "requests", format: number },
  { title: "Median response time", field: "median_wait_ms", format: wait },
  { title: "99th percentile response time", field: "p99_wait_ms", format: wait },
  { title: "Refusals a second", field: "refused", format: number },
  { title: "Connections", field: "connections", format: number },
];

/** @type {Sample[]} */
let samples = [];

/** @param {Overview} overview */
export function showRates({ rates, nodes }) {
  if (!rates) {
    fill(byId("rates"), ...TILES.map(({ title }) => tile(title, "…")));
    return;
  }
  const connections = nodes.reduce((sum, node) => sum + (node.vitals?.connections ?? 0), 0);
  const latest = { ...rates, connections, atMs: performance.now() };
  samples = [...samples.filter((sample) => latest.atMs - sample.atMs < WINDOW_MS), latest];
  fill(byId("rates"), ...TILES.map((kind) => render(kind, latest)));
}

/** @param {Tile} kind @param {Sample} latest */
function render({ title, field, format }, latest) {
  const peak = Math.max(...samples.map((sample) => sample[field]));
  const spanMs = Math.max(...samples.map((sample) => latest.atMs - sample.atMs), 1);
  const points = samples
    .map(
      (sample) => `${1 - (latest.atMs - sample.atMs) / spanMs},${1 - sample[field] / (peak || 1)}`,
    )
    .join(" ");
  const course = shape(
    "svg",
    { viewBox: "0 0 1 1", preserveAspectRatio: "none", role: "img" },
    shape("title", {}, `Peak in the last five minutes: ${format(peak)}`),
    shape("polygon", { points: samples.length > 1 ? `0,1 ${points} 1,1` : "" }),
    shape("polyline", { points }),
  );
  return tile(title, format(latest[field]), course);
}

/** @param {string} title @param {string} value @param {Element} [course] */
function tile(title, value, course) {
  return el(
    "div",
    { className: "card tile" },
    el("small", {}, title),
    el("strong", {}, value),
    course,
  );
}

/** @param {string} tag @param {Record<string, string>} attributes @param {(Element | string)[]} children */
function shape(tag, attributes, ...children) {
  const element = document.createElementNS(SVG, tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}
