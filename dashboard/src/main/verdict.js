// The one line that an operator reads first.

import { el, show } from "./dom.js";
import { counted, number, printable } from "./format.js";
import { conditionOfGroup, conditionOfNode, RANK, siteOfGroup } from "./health.js";
import { troublesOfStandbys } from "./standbys.js";

/** @typedef {{tone: import("./dom.js").Tone, headline: string, detail: string, advice?: string}} Verdict */

const MAX_NAMED = 5;

/**
 * @param {Overview} overview
 * @param {string[] | undefined} resumed the prefixes of zones that have left a quarantine, if known
 * @returns {Verdict}
 */
export function verdictOn(overview, resumed) {
  const { groups, directory, nodes, sites = [], standbys = [], unfenced = [] } = overview;
  const ofNodes = troublesOf(nodes);
  const troubles = [
    ...unfenced.map((site) => `${site} is unfenced: its old nodes may still give out tasks.`),
    ...troubleOfSites(groups, sites),
    ...(ofNodes.length > 0 ? ofNodes : troubleOfLinks(groups)),
    ...troubleOfDirectory(directory),
    ...troublesOfStandbys(standbys).slice(0, MAX_NAMED),
  ];
  const { tone, headline } = verdictOnGroups(groups);
  const ready = nodes.filter((node) => node.vitals?.ready).length;
  const isAlone =
    nodes.length > 1 && nodes.filter((node) => node.problem).length === nodes.length - 1;
  const doubt = isAlone
    ? ["This node may be the one that is cut off: look at another's page."]
    : [];
  return {
    tone: tone === "good" && troubles.length > 0 ? "fair" : tone,
    headline,
    detail: [
      `${number(ready)} of ${counted(nodes.length, "node")} ready.`,
      ...troubles,
      ...doubt,
    ].join(" "),
    advice:
      adviceOnOutage(groups, nodes) ??
      (groups.some(({ quarantined }) => quarantined) ? adviceOnQuarantine(resumed) : undefined),
  };
}

/** Somebody may walk onto a floor on its word. @param {string[] | undefined} resumed */
function adviceOnQuarantine(resumed) {
  const working = resumed
    ? `ROBOTS MAY BE MOVING in zones that have been resumed, whose names begin with ${listed(resumed.map(printable))}. `
    : "ROBOTS MAY BE MOVING in any zone that has been resumed. ";
  return (
    (resumed?.length === 0 ? "" : working) +
    "A recovery, restore or promotion may have lost claims and completions, so no device is given a task of a queue that is marked quarantined. " +
    "Stop its robots, check the floor against the held tasks, and then run viewq resume."
  );
}

/** Says what an outage means on the floor. @param {GroupHealth[]} groups @param {NodeHealth[]} nodes */
function adviceOnOutage(groups, nodes) {
  const waiting = groups.filter(({ state }) => state === "waiting");
  if (waiting.length === 0) {
    return undefined;
  }
  const needed = new Set(waiting.flatMap((group) => group.not_ready).map(({ node }) => node));
  const absent = nodes
    .filter(({ node, problem }) => problem && needed.has(node))
    .map(({ node }) => node);
  const remedy =
    absent.length > 0
      ? `Have ${listed(absent)} started or reconnected`
      : "Have the network between the nodes checked";
  return (
    `Devices in ${waiting.length === groups.length ? "all" : "some"} zones are being refused. ` +
    "They keep the tasks that they hold, and retry by themselves, so do not hand their work out again. " +
    `${remedy}: service then resumes by itself. The command viewq status says what each group waits for.`
  );
}

/** Says which sites an outage spares. @param {GroupHealth[]} groups @param {Site[]} sites */
function troubleOfSites(groups, sites) {
  if (sites.length === 0 || !groups.some(({ state }) => state === "waiting")) {
    return [];
  }
  const namesOf = (/** @type {GroupHealth[]} */ some) =>
    new Set(some.flatMap((group) => siteOfGroup(group, sites) ?? []));
  const stopped = namesOf(groups.filter(({ state }) => state === "waiting"));
  const doubtful = namesOf(groups.filter(({ state }) => state !== "serving"));
  const whole = sites.map(({ site }) => site).filter((site) => !doubtful.has(site));
  return [
    ...(whole.length > 0 ? [`Serving all their zones: ${listed(whole)}.`] : []),
    ...(stopped.size > 0 ? [`Not serving, or cut off from here: ${listed([...stopped])}.`] : []),
  ];
}

/** @param {string[]} names */
function listed(names) {
  const rest = names.length > MAX_NAMED ? ` and ${number(names.length - MAX_NAMED)} more` : "";
  return `${names.slice(0, MAX_NAMED).join(", ")}${rest}`;
}

/** Says why a group is weak though every node is well. @param {GroupHealth[]} groups */
function troubleOfLinks(groups) {
  const cutOff = groups.flatMap((group) => group.not_ready).find(({ cut_off }) => cut_off);
  return cutOff ? [`${cutOff.node}: ${cutOff.reason}.`] : [];
}

/** @param {GroupHealth} directory */
function troubleOfDirectory(directory) {
  const { tone, text } = conditionOfGroup(directory);
  if (tone === "bad") {
    return ["The directory is not serving, so nodes cannot be changed nor tokens revoked."];
  }
  return tone === "poor" ? [`The directory ${text}.`] : [];
}

/** Returns a sentence for each kind of trouble, the worst first. @param {NodeHealth[]} nodes */
function troublesOf(nodes) {
  const troubled = nodes
    .map((node) => ({ name: node.node, ...conditionOfNode(node) }))
    .filter(({ tone }) => RANK[tone] < RANK[""])
    .sort((a, b) => RANK[a.tone] - RANK[b.tone]);
  return [...new Set(troubled.map(({ text }) => text))].map((trouble) => {
    const names = troubled.filter(({ text }) => text === trouble).map(({ name }) => name);
    return `${listed(names)}: ${trouble}.`;
  });
}

/** @param {GroupHealth[]} groups @returns {Omit<Verdict, "detail">} */
function verdictOnGroups(groups) {
  const all = counted(groups.length, "group");
  const waiting = groups.filter((group) => group.state === "waiting").length;
  if (groups.length === 0) {
    return { tone: "fair", headline: "This node has yet to hear from its cluster" };
  }
  if (waiting > 0) {
    return { tone: "bad", headline: `${number(waiting)} of ${all} not serving` };
  }
  const quarantined = groups.filter((group) => group.quarantined).length;
  if (quarantined > 0) {
    return { tone: "bad", headline: `Zones are quarantined in ${number(quarantined)} of ${all}` };
  }
  const serving = groups.filter((group) => group.state === "serving");
  const [weakest] = serving.toSorted((a, b) => a.can_lose - b.can_lose);
  if (!weakest || serving.length < groups.length) {
    return { tone: "", headline: `Surveying: ${number(serving.length)} of ${all} seen so far` };
  }
  const alike = serving.filter((group) => group.can_lose === weakest.can_lose).length;
  const which = alike === groups.length ? "each" : number(alike);
  const { tone, text } = conditionOfGroup(weakest);
  const margin =
    which === "each" && weakest.can_lose === 0
      ? "but none can take another failure"
      : `and ${which} ${text}`;
  return { tone, headline: `All ${all} serving, ${margin}` };
}

/** @param {Verdict} verdict */
export function showVerdict(verdict) {
  const { tone, headline, detail, advice } = verdict;
  document.title = RANK[tone] < RANK[""] ? `(!) viewq: ${headline}` : "viewq";
  show("verdict", verdict, () => [
    el(
      "div",
      { className: `verdict ${tone}` },
      el("strong", {}, headline),
      detail,
      advice && el("p", {}, advice),
    ),
  ]);
}
