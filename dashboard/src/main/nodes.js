import { badge, el, inputById, note, show, table } from "./dom.js";
import { counted, folded, number, size, wait } from "./format.js";
import { conditionOfNode, RANK } from "./health.js";

/** Beyond this a map shows them all, and the table the most troubled or those that are asked for. */
const MAX_ROWS = 12;

/** @typedef {{site: string, replicas: number, ready: number, sequences: number}} Share */
/** @typedef {NodeHealth & Share & import("./health.js").Condition} Row */

/** @type {import("./dom.js").Column<Row>[]} */
const COLUMNS = [
  {
    title: "Node",
    cell: ({ node, site, address }) => [
      el("b", {}, node),
      site && ` ${site}`,
      " ",
      el("small", {}, address),
    ],
  },
  { title: "State", cell: (row) => badge(row.tone, row.text) },
  { title: "Replicas", isNumber: true, cell: (row) => `${row.ready}/${row.replicas}` },
  { title: "Sequences", isNumber: true, cell: (row) => number(row.sequences) },
  { title: "Requests/s", isNumber: true, cell: ({ rates }) => rates && number(rates.requests) },
  { title: "p99 wait", isNumber: true, cell: ({ rates }) => rates && wait(rates.p99_wait_ms) },
  {
    title: "Disk free",
    isNumber: true,
    cell: ({ vitals }) => vitals && size(vitals.disk_free_bytes),
  },
  { title: "Version", cell: ({ program }) => program?.version },
];

/** @param {Overview} overview */
export function showNodes({ nodes, groups, sites = [] }) {
  const rows = rowsOf(nodes, groups, sites);
  const level = Math.max(0, ...nodes.map(({ program }) => program?.level ?? 0));
  show("level", level, () => [level > 0 && `at level ${level}`]);
  const filter = inputById("node-filter");
  const isLarge = rows.length > MAX_ROWS;
  filter.hidden = !isLarge;
  filter.oninput = () => showTable(rows, folded(filter.value));
  showTable(rows, folded(filter.value));
  const cells = isLarge ? rows.map(({ node, tone, text }) => ({ node, tone, text })) : [];
  show("node-map", cells, () => [
    isLarge && el("div", { className: "cells dense" }, ...cells.map(cell)),
  ]);
}

/** @param {NodeHealth[]} nodes @param {GroupHealth[]} groups @param {Site[]} sites @returns {Row[]} */
function rowsOf(nodes, groups, sites) {
  const siteOf = new Map(sites.flatMap((it) => it.nodes.map((node) => [node, it.site])));
  const rows = new Map(
    nodes.map((node) => [
      node.node,
      {
        ...node,
        ...conditionOfNode(node),
        site: siteOf.get(node.node) ?? "",
        replicas: 0,
        ready: 0,
        sequences: 0,
      },
    ]),
  );
  for (const group of groups) {
    for (const name of [...group.ready, ...group.not_ready.map(({ node }) => node)]) {
      const row = rows.get(name);
      if (row) {
        row.replicas += 1;
        row.ready += Number(group.ready.includes(name));
        row.sequences += Number(group.sequencer === name);
      }
    }
  }
  return [...rows.values()];
}

/** @param {Row[]} rows @param {string} wanted */
function showTable(rows, wanted) {
  const named = rows.filter((row) => row.node === wanted);
  const matching =
    named.length > 0
      ? named
      : rows.filter((row) =>
          [row.node, row.site, row.address, row.text].some((text) => folded(text).includes(wanted)),
        );
  const listed =
    matching.length > MAX_ROWS
      ? matching.toSorted((a, b) => RANK[a.tone] - RANK[b.tone]).slice(0, MAX_ROWS)
      : matching;
  const rest = matching.length - listed.length;
  show("nodes", [listed, rest], () => [
    table(COLUMNS, listed),
    rest > 0 && note("quiet", `And ${counted(rest, "more node")}, none of them worse off.`),
  ]);
}

/** @param {{node: string} & import("./health.js").Condition} row */
function cell({ node, tone, text }) {
  const choose = () => {
    const filter = inputById("node-filter");
    filter.value = node;
    filter.dispatchEvent(new Event("input"));
  };
  // The filter does the same for the keyboard, which a thousand stops would not serve.
  return el("button", {
    className: tone,
    title: `${node}: ${text}`,
    tabIndex: -1,
    onclick: choose,
  });
}
