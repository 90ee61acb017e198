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
    const node = { node: `n${index + 1}`, address: `host-${index + 1}:7400` };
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
