// Whether each queue has fallen behind or caught up while the page has been open.

const WINDOW_MS = 120_000;
const LEAST_SPAN_MS = 15_000;
/** A wait that changes by less than this share of the time that has passed is steady. */
const LEAST_SLOPE = 0.2;
/** A queue has grown if it has gained this share of its ready tasks, and at least this many. */
const LEAST_GROWTH = 0.2;
const LEAST_GAIN = 5;

/** @type {{atMs: number, waits: Map<string, {ms: number, ready: number}>}[]} */
let samples = [];

/** @param {Queue} queue */
export function keyOfQueue({ zone, queue }) {
  return JSON.stringify([zone, queue]);
}

/** @param {Queue[]} queues as they have just been read */
export function noteWaits(queues) {
  const atMs = Date.now();
  const waits = new Map(
    queues.map((queue) => [
      keyOfQueue(queue),
      { ms: queue.oldest_ready_ms ?? 0, ready: queue.ready },
    ]),
  );
  samples = [...samples.filter((sample) => atMs - sample.atMs < WINDOW_MS), { atMs, waits }];
}

/** @param {Queue} queue @returns {"rising" | "falling" | "steady" | undefined} */
export function trendOf(queue) {
  const key = keyOfQueue(queue);
  const first = samples.find(({ waits }) => waits.has(key));
  const last = samples.at(-1);
  const [before, now] = [first?.waits.get(key), last?.waits.get(key)];
  const spanMs = first && last ? last.atMs - first.atMs : 0;
  if (!before || !now?.ms || spanMs < LEAST_SPAN_MS) {
    return undefined;
  }
  // Taking one old task shortens the oldest wait, however many have come behind it.
  if (now.ready - before.ready >= Math.max(LEAST_GAIN, before.ready * LEAST_GROWTH)) {
    return "rising";
  }
  const slope = (now.ms - before.ms) / spanMs;
  if (Math.abs(slope) < LEAST_SLOPE) {
    return "steady";
  }
  return slope > 0 ? "rising" : "falling";
}
