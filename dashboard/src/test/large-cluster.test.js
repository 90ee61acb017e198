// One real node serves the page. The answers of a thousand are made up.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, openTab, photograph, sees, setHidden } from "./browser.js";
import { Cluster } from "./cluster.js";

const NODES = 1_000;
const GROUPS = 640;
const DOWN = ["n700", "n701", "n903"];
const RATES = { requests: 300, refused: 0, median_wait_ms: 1.8, p99_wait_ms: 7.4 };
const VITALS = {
  ready: true,
  stuck: false,
  disk_low: false,
  disk_free_bytes: 8e10,
  connections: 400,
};

/** @type {Overview} */
const OVERVIEW = {
  cluster_id: "5f0c2a9be1d47733",
  node: "n1",
  rates: { ...RATES, requests: 300_000 },
  events: [],
  directory: { group: GROUPS, state: "serving", can_lose: 2, view: 2, ready: [], not_ready: [] },
  nodes: Array.from({ length: NODES }, (_, index) => {
    const node = {
      node: `n${index + 1}`,
      address: `host-${index + 1}:7400`,
      state: /** @type {const} */ ("active"),
    };
    return DOWN.includes(node.node)
      ? { ...node, problem: "not answering" }
      : { ...node, vitals: VITALS, rates: RATES };
  }),
  groups: Array.from({ length: GROUPS }, (_, group) => {
    const roster = [0, 1, 2, 3, 4].map(
      (seat) => `n${((Math.floor((group * NODES) / GROUPS) + seat) % NODES) + 1}`,
    );
    const ready = roster.filter((node) => !DOWN.includes(node));
    const not_ready = roster
      .filter((node) => DOWN.includes(node))
      .map((node) => ({ node, reason: "not answering" }));
    return {
      group,
      state: "serving",
      can_lose: ready.length - 3,
      view: 9,
      sequencer: ready[0],
      ready,
      not_ready,
    };
  }),
};

const browser = await launch();
const cluster = new Cluster(1, "--groups", "1");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t */
async function openDashboard(t) {
  const page = await openTab(t, browser, cluster.url(1));
  await page.route("**/v1/overview", (route) => route.fulfill({ json: OVERVIEW }));
  return page;
}

test("trouble stands out among a thousand nodes", async (t) => {
  const page = await openDashboard(t);
  await page.goto(cluster.url(1));

  await sees(
    page,
    "#verdict",
    /All 640 groups serving, and \d can take no more failures997 of 1,000/,
  );
  assert.deepEqual((await page.locator("#nodes b").allInnerTexts()).slice(0, 4), [...DOWN, "n1"]);
  assert.equal(await page.locator("#groups button").count(), GROUPS);
  await photograph(page, "large");

  await page.getByTitle("n55: ready").click();
  assert.deepEqual(await page.locator("#nodes b").allInnerTexts(), ["n55"]);
});

test("a hidden tab asks for nothing", async (t) => {
  const page = await openDashboard(t);
  await page.clock.install();
  await page.goto(cluster.url(1));
  await sees(page, "#verdict", "640 groups");
  await sees(page, "#stranded", "No task");
  let requests = 0;

  await setHidden(page, true);
  page.on("request", () => requests++);
  await page.clock.runFor(60_000);
  assert.equal(requests, 0);

  await Promise.all([page.waitForRequest("**/v1/overview"), setHidden(page, false)]);
});

test("a list of queues that was cut does not claim to have the deepest", async (t) => {
  const page = await openDashboard(t);
  const counts = { ready: 1, delayed: 0, blocked: 0, claimed: 0, overdue: 0, dead: 0 };
  const queues = Array.from({ length: 1_000 }, (_, at) => ({
    zone: "z",
    queue: `q${at}`,
    ...counts,
  }));
  await page.route("**/v1/queues?*", (route) =>
    route.fulfill({ json: { queues, unavailable_groups: [], next: "more" } }),
  );
  await page.goto(cluster.url(1));

  await sees(page, "#queues", /Only the first 5,000.*missing may be deeper/);
});

test("a list is said to be cut only if a task is missing", async (t) => {
  const strand = (/** @type {number} */ count) => {
    cluster.run("enqueue", "many", "pick", ...Array(count).fill("0"));
    cluster.run("claim", "many", "pick", "--max", String(count), "--lease", "1ms");
  };
  strand(1_000);
  const page = await openDashboard(t);
  await page.goto(cluster.url(1));

  await sees(page, "#stranded-pages", "1–50 of 1,000");
  assert.equal(await page.locator("#stranded .problem").count(), 0);
  strand(1);
  await sees(page, "#stranded", "Only the first 1,000");
});
