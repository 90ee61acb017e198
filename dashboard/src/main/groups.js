import { badge, el, note, show, table } from "./dom.js";
import { number } from "./format.js";
import { conditionOfGroup, RANK, siteOfGroup } from "./health.js";

const MAX_ROOMY_CELLS = 128;

/** @type {number | undefined} */
let chosen;

/** @param {GroupHealth[]} groups @param {Site[]} sites */
export function showGroups(groups, sites) {
  const choose = (/** @type {number} */ group) => {
    chosen = group === chosen ? undefined : group;
    showGroups(groups, sites);
  };
  const className = groups.length > MAX_ROOMY_CELLS ? "cells dense" : "cells";
  show("groups", [groups, sites, chosen], () => [
    ...bySite(groups, sites).flatMap(({ site, members }) => [
      sites.length > 0 && note("quiet", site ?? "Shared by all sites"),
      el("div", { className }, ...members.map((group) => cell(group, choose))),
    ]),
    legend(groups),
  ]);
  // An outage explains itself without a click.
  const group = groups.find((it) =>
    chosen === undefined ? it.state === "waiting" : it.group === chosen,
  );
  const site = group && siteOfGroup(group, sites);
  show("group", [group, site], () => (group ? details(group, site) : []));
}

/** @param {GroupHealth[]} groups @param {Site[]} sites */
function bySite(groups, sites) {
  const owners = groups.map((group) => siteOfGroup(group, sites));
  return [...sites.map(({ site }) => site), undefined].map((site) => ({
    site,
    members: groups.filter((_, index) => owners[index] === site),
  }));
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

/** @param {GroupHealth} group @param {string | undefined} site */
function details(group, site) {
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
      site && ` of ${site}`,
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
