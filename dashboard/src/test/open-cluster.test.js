import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { boxOf, find, launch, openTab, photograph, sees } from "./browser.js";
import { Cluster, PATIENCE_MS } from "./cluster.js";
import { pressSteady } from "./supervising.js";

const MARKUP = '<img src=x onerror="document.title=1">/?#%\u202e';

const browser = await launch();
const cluster = new Cluster(5, "--groups", "16");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t */
async function openDashboard(t, node = 1) {
  const page = await openTab(t, browser, cluster.url(node));
  await page.goto(cluster.url(node));
  return page;
}

test("a task is found by its id, its worker and its lock, with its digits", async (t) => {
  cluster.strand("search", "order-1", "robot-1", "pallet-1");
  const page = await openDashboard(t);
  await sees(page, "#queues tr", "search");

  for (const [by, name] of Object.entries({
    task: "order-1",
    worker: "robot-1",
    lock: "pallet-1",
  })) {
    await find(page, name, by === "task" ? "search" : "");
    await sees(page, "#found tr", /order-1robot-1pallet-1.*1\.10.*12345678901234567890/);
  }
  await photograph(page, "search");
  await find(page, "nothing");
  await sees(page, "#found", "Nothing is held or dead under this name");
});

test("the nodes show their version and the cluster's level", async (t) => {
  const page = await openDashboard(t);

  await sees(page, "#level", /at level [1-9]/);
  await sees(page, "#nodes tr", /n1.*B\s*\d+\.\d+\.\d+/);
});

test("users' text stays text", async (t) => {
  cluster.strand(MARKUP, MARKUP, MARKUP, MARKUP);
  const page = await openDashboard(t);
  const shown = MARKUP.replace("\u202e", "\\u202e");

  await sees(page, "#queues", shown);
  await page.setViewportSize({ width: 400, height: 1000 });
  await find(page, MARKUP);
  const button = page.locator("#found").getByRole("button", { name: "Release" }).first();
  assert.ok((await boxOf(button)).x < 400, "long names hide the button");
  await pressSteady(button, "click");
  await sees(page, "dialog", `Release ${shown} in ${shown}?`);
  assert.equal(await page.locator("img").count(), 1);
  await page.locator("dialog").getByRole("button", { name: "Release" }).click();
  await sees(page, "#found", "ready");
});

test("a release whose answer is lost happens once", async (t) => {
  cluster.strand("release", "order-2");
  const page = await openDashboard(t);
  await page.route("**/release/release", (route) => route.fetch().then(() => route.abort()), {
    times: 1,
  });

  await pressSteady(
    page.locator("#stranded tr", { hasText: "order-2" }).getByRole("button", { name: "Release" }),
    "click",
  );
  await sees(page, "dialog", "robot-12 may still be carrying it out");
  await photograph(page, "release");
  await page.getByLabel("Reason").fill("towed away");
  await page.locator("dialog").getByRole("button", { name: "Release" }).click();
  await sees(page, "dialog", "It may have been released");
  cluster.run("claim", "release", "pick", "--worker", "robot-13");
  await page.getByRole("button", { name: "Try again" }).click();
  await page.locator("dialog").waitFor({ state: "hidden" });

  const { holder, reason } = cluster.run("task", "release", "order-2");
  assert.deepEqual({ holder, reason }, { holder: "robot-13", reason: "towed away" });
});

test("a task that has changed hands since it was shown is not released", async (t) => {
  cluster.strand("race", "order-3");
  const page = await openDashboard(t);
  await pressSteady(
    page.locator("#stranded tr", { hasText: "order-3" }).getByRole("button", { name: "Release" }),
    "click",
  );

  cluster.run("release", "race", "order-3");
  cluster.run("claim", "race", "pick", "--worker", "robot-13");
  await page.locator("dialog").getByRole("button", { name: "Release" }).click();

  await sees(page, "dialog", "It was not released");
  assert.equal(cluster.run("task", "race", "order-3").holder, "robot-13");
});

test("another site's page can neither write, nor read, nor frame the dashboard", async (t) => {
  const site = createServer((_, response) => response.end("<!doctype html>")).listen(
    0,
    "127.0.0.1",
  );
  await once(site, "listening");
  const page = await browser.newPage();
  t.after(() => page.close().then(() => site.close()));
  await page.goto(
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`,
  );
  const written = page.waitForResponse("**/sessions");
  const framing = page.waitForEvent("console", (line) => line.text().includes("frame-ancestors"));

  const read = await page.evaluate(async (node) => {
    document.body.append(Object.assign(document.createElement("iframe"), { src: node }));
    await fetch(`${node}v1/zones/z/sessions`, { method: "POST", mode: "no-cors", body: "{}" });
    return fetch(`${node}v1/overview`).then(
      () => "read",
      () => "refused",
    );
  }, cluster.url(1));

  assert.equal(read, "refused");
  assert.equal((await written).status(), 403);
  await framing;
});

test("a node that wakes gives the failovers that it missed their own times", {
  timeout: PATIENCE_MS,
}, async ({ signal }) => {
  const pauseMs = 6_000;
  /** @param {number} node */
  const lastFailoverMs = async (node) => {
    /** @type {{changes: {cause: string, at_ms: number}[]}} */
    const { changes } = await (await fetch(`${cluster.url(node)}v1/node/report`)).json();
    return Math.max(
      0,
      ...changes.filter(({ cause }) => cause === "failover").map(({ at_ms }) => at_ms),
    );
  };
  const pausedAtMs = Date.now();
  cluster.silence(2);
  while ((await lastFailoverMs(1)) < pausedAtMs) {
    await setTimeout(200, undefined, { signal });
  }
  await setTimeout(pauseMs);
  await cluster.mend();
  while ((await lastFailoverMs(2)) < pausedAtMs) {
    await setTimeout(200, undefined, { signal });
  }

  const lateMs = (await lastFailoverMs(2)) - (await lastFailoverMs(1));
  assert.ok(Math.abs(lateMs) < pauseMs / 3, `${lateMs} ms late`);
});

test("a drained node is shown as drained", async (t) => {
  const small = new Cluster(2, "--groups", "2", "--replicas", "1");
  t.after(() => small.close());
  await small.mend();
  small.run("cluster", "drain", "n2");
  const page = await openTab(t, browser, small.url(1));

  await page.goto(small.url(1));

  await sees(page, "#nodes tr", /n2.*drained/);
});

test("failures count down to a lost quorum, which the page survives", async (t) => {
  const page = await openDashboard(t);
  await sees(page, "#verdict", "All 16 groups serving, and each can take 2 more failures");

  await cluster.kill(5);
  await sees(page, "#verdict", /each can take 1 more failure.*n5: unreachable/);
  await sees(page, ".event", /failover.*n5/);
  cluster.silence(4);
  await sees(page, "#verdict", /none can take another failure.*n4: not answering/);
  await page.getByLabel("Group 3:").click();
  await sees(page, "#group", /Group 3.*sequencer/);
  await photograph(page, "two-down");

  await cluster.kill(3);
  await sees(page, "#verdict", /16 of 16 groups not serving.*The directory is not serving/);
  await sees(page, "#verdict", /Devices in all zones are being refused.*Have n3, n4, n5 started/);
  await page.reload();
  await sees(page, "#group", /Group 0: not serving.*waiting for/);
  await sees(page, "#stranded", "could not answer");
  await find(page, "pallet-0");
  await sees(page, "#found", "Not known. 16 groups could not answer");
  await photograph(page, "no-quorum");

  await cluster.kill(2);
  await sees(page, "#verdict", "This node may be the one that is cut off");
  await cluster.kill(1);
  await sees(page, "#verdict", "No news from this node");
  await cluster.mend();
  await sees(page, "#verdict", "each can take 2 more failures");
});
