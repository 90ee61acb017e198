// Says when a panel's facts were read, and warns once newer ones are late.

import { byId, show } from "./dom.js";
import { time } from "./format.js";

const SLACK_MS = 8_000;
const CHECK_MS = 1_000;

/** @type {Map<string, {readAtMs: number, restMs: number}>} */
const readings = new Map();

// A hidden tab or a sleeping phone refreshes nothing, and then shows its old facts at once.
setInterval(showAges, CHECK_MS);
document.addEventListener("visibilitychange", showAges);

/**
 * @param {string} id the element that shows the age
 * @param {number} readAtMs when the reading began, by the wall clock, which counts sleep too
 * @param {number} restMs how long it will be until the next
 */
export function noteReading(id, readAtMs, restMs) {
  readings.set(id, { readAtMs, restMs });
  showAges();
}

function showAges() {
  for (const [id, { readAtMs, restMs }] of readings) {
    const isOutdated = Date.now() > readAtMs + restMs + SLACK_MS;
    const text = `${isOutdated ? "Out of date: as" : "as"} of ${time(readAtMs)}`;
    byId(id).classList.toggle("outdated", isOutdated);
    show(id, text, () => [text]);
  }
}
