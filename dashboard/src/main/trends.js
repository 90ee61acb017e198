// Whether each queue's oldest wait has grown or shrunk while the page has been open.

const WINDOW_MS = 120_000;
const LEAST_SPAN_MS = 15_000;
/** A wait that changes by less than this share of the time that has passed is steady. */
const LEAST_SLOPE = 0.2;

/** @type {{atMs: number, waits: Map<string, number>}[]} */
let samples = [];

/** @param {Queue} queue */
export function keyOfQueue({ zone, queue }) {
  return JSON.stringify([zone, queue]);
}

/** @param {Queue[]} queues as they have just been read */
export function noteWaits(queues) {
  const atMs = Date.now();
  const waits = new Map(queues.map((queue) => [keyOfQueue(queue), queue.oldest_ready_ms ?? 0]));
  samples = [...samples.filter((sample) => atMs - sample.atMs < WINDOW_MS), { atMs, waits }];
}

/** @param {Queue} queue @returns {"rising" | "falling" | "steady" | undefined} */
export function trendOf(queue) {
  const key = keyOfQueue(queue);
  const first = samples.find(({ waits }) => waits.has(key));
  const last = samples.at(-1);
  if (!first || !last?.waits.get(key) || last.atMs - first.atMs < LEAST_SPAN_MS) {
    return undefined;
  }
  const slope =
    ((last.waits.get(key) ?? 0) - (first.waits.get(key) ?? 0)) / (last.atMs - first.atMs);
  if (Math.abs(slope) < LEAST_SLOPE) {
    return "steady";
  }
  return slope > 0 ? "rising" : "falling";
}
