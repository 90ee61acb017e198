import { badge, el, inputById, note, show, table, userText } from "./dom.js";
import { counted, duration, folded, number } from "./format.js";

const MAX_ROWS = 100;

/** Lists the deepest first, or those that have waited longest. @param {Queue[]} queues @param {string} gaps */
export function showQueues(queues, gaps) {
  const filter = inputById("queue-filter");
  const order = inputById("queue-order");
  filter.oninput = order.onchange = () => showQueues(queues, gaps);
  const wanted = folded(filter.value);
  const isByDepth = order.value === "ready";
  /** @param {Queue} queue */
  const rank = (queue) => (isByDepth ? queue.ready : (queue.oldest_ready_ms ?? -1));
  const matching = queues
    .filter(({ zone, queue }) => folded(zone + queue).includes(wanted))
    .sort((a, b) => rank(b) - rank(a));
  // Waits are compared as they are shown, or each refresh would redraw the table.
  const listed = matching.slice(0, MAX_ROWS).map(({ oldest_ready_ms, ...queue }) => ({
    ...queue,
    waited: oldest_ready_ms === undefined ? "" : duration(oldest_ready_ms),
  }));
  const worse = isByDepth ? "deeper" : "waiting longer";
  const rest = matching.length - listed.length;
  show("queues", [listed, rest, worse, gaps, queues.length > 0], () => [
    gaps && note("problem", gaps),
    listed.length > 0
      ? table(columns(Math.max(...listed.map(({ ready }) => ready))), listed)
      : !gaps && note("empty", queues.length > 0 ? "No queue matches the filter." : "No queues."),
    rest > 0 &&
      note(
        "quiet",
        `And ${counted(rest, "more queue")}${gaps ? `. Those that are missing may be ${worse}.` : `, none of them ${worse}.`}`,
      ),
  ]);
}

/** @param {number} deepest @returns {import("./dom.js").Column<Queue & {waited: string}>[]} */
function columns(deepest) {
  /** @param {import("./dom.js").Tone} tone @param {number} count */
  const alarm = (tone, count) => (count > 0 ? badge(tone, number(count)) : "0");
  return [
    { title: "Zone", cell: ({ zone }) => userText(zone) },
    {
      title: "Queue",
      cell: ({ queue, paused }) => [userText(queue), " ", paused && badge("fair", "paused")],
    },
    {
      title: "Ready",
      isNumber: true,
      cell: ({ ready }) => [number(ready), el("meter", { max: deepest || 1, value: ready })],
    },
    { title: "Oldest ready", isNumber: true, cell: ({ waited }) => waited },
    { title: "Delayed", isNumber: true, cell: ({ delayed }) => number(delayed) },
    { title: "Claimed", isNumber: true, cell: ({ claimed }) => number(claimed) },
    { title: "Overdue", isNumber: true, cell: ({ overdue }) => alarm("poor", overdue) },
    { title: "Dead", isNumber: true, cell: ({ dead }) => alarm("bad", dead) },
  ];
}
