// What a group's or a node's condition is called, and how alarming it is.

import { counted } from "./format.js";

/** @typedef {{tone: import("./dom.js").Tone, text: string}} Condition */

/** Lower is worse. */
export const RANK = { bad: 0, poor: 1, fair: 2, "": 3, busy: 3, good: 4 };

/** @param {GroupHealth} group @returns {Condition} */
export function conditionOfGroup(group) {
  if (group.state !== "serving") {
    return group.state === "waiting"
      ? { tone: "bad", text: "not serving" }
      : { tone: "", text: "not surveyed yet" };
  }
  if (group.quarantined) {
    return { tone: "bad", text: "with quarantined zones" };
  }
  const degraded = group.can_lose === 0 ? "poor" : "fair";
  return {
    tone: group.not_ready.length === 0 ? "good" : degraded,
    text: `can take ${group.can_lose === 0 ? "no more failures" : counted(group.can_lose, "more failure")}`,
  };
}

/** A shared group has none. @param {GroupHealth} group @param {Site[]} sites */
export function siteOfGroup({ group }, sites) {
  return sites.find(({ groups }) => groups.includes(group))?.site;
}

/** @param {NodeHealth} node @returns {Condition} */
export function conditionOfNode({ state, problem, vitals }) {
  if (problem) {
    return { tone: "bad", text: problem };
  }
  if (!vitals) {
    return { tone: "", text: "not surveyed yet" };
  }
  if (vitals.stuck || vitals.disk_low) {
    return { tone: "poor", text: vitals.stuck ? "stuck" : "low on disk" };
  }
  if (!vitals.ready) {
    return { tone: "fair", text: "not ready" };
  }
  return state === "active" ? { tone: "good", text: "ready" } : { tone: "", text: state };
}
