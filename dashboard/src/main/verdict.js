// The one line that an operator reads first.

import { el, show } from "./dom.js";
import { counted, number } from "./format.js";
import { conditionOfGroup, conditionOfNode, RANK } from "./health.js";

/** @typedef {{tone: import("./dom.js").Tone, headline: string, detail: string}} Verdict */

const MAX_NODES_NAMED = 5;

/** @param {Overview} overview @returns {Verdict} */
export function verdictOn({ groups, nodes }) {
  const troubled = nodes
    .map((node) => ({ name: node.node, ...conditionOfNode(node) }))
    .filter(({ tone }) => RANK[tone] < RANK[""])
    .sort((a, b) => RANK[a.tone] - RANK[b.tone]);
  const named = troubled.slice(0, MAX_NODES_NAMED).map(({ name, text }) => `${name}: ${text}.`);
  if (troubled.length > named.length) {
    named.push(`And ${counted(troubled.length - named.length, "more node")}.`);
  }
  const { tone, headline } = verdictOnGroups(groups);
  const ready = nodes.filter((node) => node.vitals?.ready).length;
  return {
    tone: tone === "good" && troubled.length > 0 ? "fair" : tone,
    headline,
    detail: [`${number(ready)} of ${counted(nodes.length, "node")} ready.`, ...named].join(" "),
  };
}

/** @param {GroupHealth[]} groups @returns {Omit<Verdict, "detail">} */
function verdictOnGroups(groups) {
  const all = counted(groups.length, "group");
  const waiting = groups.filter((group) => group.state === "waiting").length;
  if (waiting > 0) {
    return { tone: "bad", headline: `${number(waiting)} of ${all} not serving` };
  }
  const serving = groups.filter((group) => group.state === "serving");
  const [weakest] = serving.toSorted((a, b) => a.can_lose - b.can_lose);
  if (!weakest || serving.length < groups.length) {
    return { tone: "", headline: `Surveying: ${number(serving.length)} of ${all} seen so far` };
  }
  const alike = serving.filter((group) => group.can_lose === weakest.can_lose).length;
  const which = alike === groups.length ? "each" : number(alike);
  const { tone, text } = conditionOfGroup(weakest);
  return { tone, headline: `All ${all} serving, and ${which} ${text}` };
}

/** @param {Verdict} verdict */
export function showVerdict(verdict) {
  const { tone, headline, detail } = verdict;
  document.title = RANK[tone] < RANK[""] ? `(!) viewq: ${headline}` : "viewq";
  show("verdict", verdict, () => [
    el("div", { className: `verdict ${tone}` }, el("strong", {}, headline), detail),
  ]);
}
