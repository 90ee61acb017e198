// The copies that one site keeps of another's groups.

import { badge, byId, el, show, table } from "./dom.js";
import { duration } from "./format.js";

/** @type {Record<StandbyState, import("./dom.js").Tone>} */
const TONES = {
  current: "good",
  copying: "fair",
  switching: "fair",
  behind: "poor",
  fenced: "poor",
  vouched: "poor",
  stopped: "bad",
  unknown: "bad",
  unfenced: "bad",
};

/** The states in which the old side keeps its data, and copies nothing. */
const PROMOTED = ["unfenced", "vouched", "fenced"];

/** @type {import("./dom.js").Column<StandbyHealth>[]} */
const COLUMNS = [
  {
    title: "Site",
    cell: ({ site, serves_at, host }) => [
      el("b", {}, site),
      serves_at === site ? ` at ${host}` : `, serving at ${serves_at}, with its standby at ${host}`,
    ],
  },
  { title: "State", cell: ({ state }) => badge(TONES[state], state) },
  { title: "Lag", isNumber: true, cell: ({ lag_ms }) => lagOf(lag_ms) },
  {
    title: "Groups",
    isNumber: true,
    cell: ({ state, whole_groups, groups }) =>
      state !== "unknown" && !PROMOTED.includes(state) && `${whole_groups}/${groups}`,
  },
  { title: "Keepers", cell: keepersOf },
];

/** @param {StandbyHealth[]} standbys */
export function showStandbys(standbys) {
  byId("standby-card").hidden = standbys.length === 0;
  show("standbys", standbys, () => [table(COLUMNS, standbys)]);
}

/** Returns a sentence for each standby that is not current. @param {StandbyHealth[]} standbys */
export function troublesOfStandbys(standbys) {
  return standbys
    .filter(({ state }) => state !== "current")
    .map(({ site, state, lag_ms }) => {
      if (PROMOTED.includes(state)) {
        return `${site} has been promoted, and has no standby until viewq standby discard.`;
      }
      const words = { unknown: "out of reach", behind: `${lagOf(lag_ms)} behind`.trim() };
      return `The standby of ${site} is ${state === "unknown" || state === "behind" ? words[state] : state}.`;
    });
}

/** @param {number | undefined} millis */
function lagOf(millis) {
  if (millis === undefined) {
    return "";
  }
  return millis < 10_000 ? `${(millis / 1_000).toFixed(1)} s` : duration(millis);
}

/** @param {StandbyHealth} standby */
function keepersOf(standby) {
  return standby.keepers
    .toSorted((a, b) => a.node.localeCompare(b.node, "en", { numeric: true }))
    .map(({ node, state, problem }) => {
      const note = problem || (state === standby.state ? "" : state);
      return note ? `${node} (${note})` : node;
    })
    .join(", ");
}
