import { badge, el, inputById, note, show, table, userText } from "./dom.js";
import { counted, folded, number } from "./format.js";

const MAX_ROWS = 100;

/** Lists the deepest first. @param {Queue[]} queues @param {string} gaps */
export function showQueues(queues, gaps) {
  const filter = inputById("queue-filter");
  filter.oninput = () => showQueues(queues, gaps);
  const wanted = folded(filter.value);
  const matching = queues
    .filter(({ zone, queue }) => folded(zone + queue).includes(wanted))
    .sort((a, b) => b.ready - a.ready);
  const listed = matching.slice(0, MAX_ROWS);
  const rest = matching.length - listed.length;
  show("queues", [listed, rest, gaps, queues.length > 0], () => [
    gaps && note("problem", gaps),
    listed.length > 0
      ? table(columns(listed[0]?.ready ?? 0), listed)
      : !gaps && note("empty", queues.length > 0 ? "No queue matches the filter." : "No queues."),
    rest > 0 &&
      note(
        "quiet",
        `And ${counted(rest, "more queue")}${gaps ? ". Those that are missing may be deeper." : ", none of them deeper."}`,
      ),
  ]);
}

/** @param {number} deepest @returns {import("./dom.js").Column<Queue>[]} */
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
    { title: "Delayed", isNumber: true, cell: ({ delayed }) => number(delayed) },
    { title: "Claimed", isNumber: true, cell: ({ claimed }) => number(claimed) },
    { title: "Overdue", isNumber: true, cell: ({ overdue }) => alarm("poor", overdue) },
    { title: "Dead", isNumber: true, cell: ({ dead }) => alarm("bad", dead) },
  ];
}
