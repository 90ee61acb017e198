import { badge, el, note, show, table } from "./dom.js";
import { number } from "./format.js";
import { conditionOfGroup, RANK } from "./health.js";

const MAX_ROOMY_CELLS = 128;

/** @type {number | undefined} */
let chosen;

/** @param {GroupHealth[]} groups */
export function showGroups(groups) {
  const choose = (/** @type {number} */ group) => {
    chosen = group === chosen ? undefined : group;
    showGroups(groups);
  };
  show("groups", [groups, chosen], () => [
    el(
      "div",
      { className: groups.length > MAX_ROOMY_CELLS ? "cells dense" : "cells" },
      ...groups.map((group) => cell(group, choose)),
    ),
    legend(groups),
  ]);
  // An outage explains itself without a click.
  const group = groups[chosen ?? groups.findIndex(({ state }) => state === "waiting")];
  show("group", [group], () => (group ? details(group) : []));
}

/** @param {GroupHealth} group @param {(group: number) => void} choose */
function cell(group, choose) {
  const { tone, text } = conditionOfGroup(group);
  const title = `Group ${group.group}: ${text}`;
  return el(
    "button",
    {
      className: tone,
      title,
      ariaLabel: title,
      ariaPressed: String(group.group === chosen),
      onclick: () => choose(group.group),
    },
    { serving: String(group.can_lose), waiting: "✕", unknown: "?" }[group.state],
  );
}

/** @param {GroupHealth[]} groups */
function legend(groups) {
  const conditions = groups.map(conditionOfGroup).sort((a, b) => RANK[a.tone] - RANK[b.tone]);
  const kinds = new Map(conditions.map(({ tone, text }) => [text, tone]));
  const count = (/** @type {string} */ text) =>
    conditions.filter((found) => found.text === text).length;
  return el(
    "p",
    { className: "legend" },
    ...[...kinds].map(([text, tone]) => badge(tone, `${number(count(text))} ${text}`)),
  );
}

/** @param {GroupHealth} group */
function details(group) {
  const replicas = [
    ...group.ready.map((node) => ({
      node,
      state: badge("good", node === group.sequencer ? "sequencer" : "ready"),
    })),
    ...group.not_ready.map(({ node, reason }) => ({
      node,
      state: el("span", { className: "wrapped" }, reason),
    })),
  ].sort((a, b) => a.node.localeCompare(b.node, "en", { numeric: true }));
  return [
    note(
      "quiet",
      el("b", {}, `Group ${group.group}`),
      group.view > 0 && `, view ${group.view}`,
      `: ${conditionOfGroup(group).text}`,
    ),
    table(
      [
        { title: "Replica", cell: ({ node }) => node },
        { title: "State", cell: ({ state }) => state },
      ],
      replicas,
    ),
  ];
}
