import { badge, byId, el, inputById, note, oldMark, show, table, userText } from "./dom.js";
import { duration, folded, number, oldestWait } from "./format.js";
import { Pages } from "./pages.js";
import { setLink } from "./task-set.js";
import { trendOf } from "./trends.js";

let redraw = () => {};
const pages = new Pages("queues-pages", () => {
  redraw();
  byId("queues").scrollTop = 0;
});

/** Lists the deepest first, or those that have waited longest. @param {Queue[]} queues @param {string} gaps */
export function showQueues(queues, gaps) {
  const filter = inputById("queue-filter");
  const order = inputById("queue-order");
  redraw = () => showQueues(queues, gaps);
  filter.oninput = order.onchange = () => pages.turnTo(0);
  const wanted = folded(filter.value);
  const isByDepth = order.value !== "oldest_ready_ms";
  /** @param {Queue} queue */
  const rank = (queue) => (isByDepth ? queue.ready : (queue.oldest_ready_ms ?? -1));
  const matching = queues
    .filter(
      ({ zone, queue, paused }) =>
        folded(zone + queue).includes(wanted) && (paused || order.value !== "paused"),
    )
    .sort((a, b) => rank(b) - rank(a));
  // Waits are compared as they are shown, or each refresh would redraw the table.
  const listed = pages.select(matching).map(({ oldest_ready_ms, ...queue }) => ({
    ...queue,
    waited:
      oldest_ready_ms === undefined ? "" : oldestWait(oldest_ready_ms, queue.oldest_ready_is_bound),
    trend: trendOf(queue),
  }));
  const doubt =
    listed.length > 0 && ` Any that are missing may be ${isByDepth ? "deeper" : "waiting longer"}.`;
  show("queues", [listed, doubt, gaps, queues.length > 0], () => [
    gaps && note("problem", gaps, doubt),
    listed.length > 0
      ? table(columns(Math.max(...listed.map(({ ready }) => ready))), listed)
      : !gaps && note("empty", queues.length > 0 ? "No queue matches the filter." : "No queues."),
  ]);
}

/** @param {number} deepest @returns {import("./dom.js").Column<Queue & {waited: string, trend: ReturnType<typeof trendOf>}>[]} */
function columns(deepest) {
  /** @param {import("./dom.js").Tone} tone @param {number} count */
  const alarm = (tone, count) => (count > 0 ? badge(tone, number(count)) : "0");
  return [
    { title: "Zone", cell: ({ zone }) => userText(zone) },
    {
      title: "Queue",
      cell: ({ zone, queue, paused, quarantined, isOld }) => [
        setLink({ zone, kind: "queue", name: queue }),
        " ",
        paused && badge("fair", "paused"),
        quarantined && badge("bad", "quarantined"),
        oldMark(isOld),
      ],
    },
    {
      title: "Ready",
      isNumber: true,
      cell: ({ ready, trend }) => [
        trend && trendBadge(trend),
        trend && " ",
        number(ready),
        el("meter", { max: deepest || 1, value: ready }),
      ],
    },
    {
      title: "Oldest ready",
      isNumber: true,
      cell: ({ waited }) => waited,
    },
    { title: "Delayed", isNumber: true, cell: ({ delayed }) => number(delayed) },
    { title: "Blocked", isNumber: true, cell: ({ blocked = 0 }) => number(blocked) },
    { title: "Claimed", isNumber: true, cell: ({ claimed }) => number(claimed) },
    { title: "Overdue", isNumber: true, cell: ({ overdue }) => alarm("poor", overdue) },
    { title: "Dead", isNumber: true, cell: ({ dead }) => alarm("bad", dead) },
  ];
}

/** @param {NonNullable<ReturnType<typeof trendOf>>} trend */
function trendBadge({ gain, spanMs }) {
  const change = `${number(Math.abs(gain))} in ${duration(spanMs)}`;
  return gain > 0 ? badge("fair", `↗ +${change}`) : badge("", `↘ −${change}`);
}
