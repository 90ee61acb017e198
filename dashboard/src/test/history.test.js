// Times, histories and waits.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { find, launch, openTab, photograph, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { press, pressSteady } from "./supervising.js";

/** @typedef {import("playwright-core").Page} Page */

const browser = await launch();
const cluster = new Cluster(1, "--groups", "4");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t */
async function openDashboard(t) {
  const page = await openTab(t, browser, cluster.url(1), { timezoneId: "Asia/Tokyo" });
  await page.goto(cluster.url(1));
  return page;
}

/** @param {Page} page @param {string} panel @param {string} task */
function openHistory(page, panel, task) {
  const row = page.locator(`${panel} tr`, { hasText: task });
  return pressSteady(row.getByRole("button", { name: "History" }), "click");
}

/** @param {string} at */
function inTokyo(at) {
  return new Date(at).toLocaleTimeString("en-GB", { timeZone: "Asia/Tokyo" });
}

test("a history names each holder in turn, and keeps users' text as text", async (t) => {
  const reason = '<img src=x onerror="alert(1)"> blocked aisle';
  cluster.strand("wh07", "order/1", "robot-1");
  const page = await openDashboard(t);
  const overdue = cluster.run("task", "wh07", "order/1");
  await sees(page, "#stranded tr", new RegExp(`order/1.*since .*${inTokyo(overdue.due_at)}`));

  cluster.run("release", "wh07", "order/1", "--reason", reason, "--worker", "dana");
  const claim = cluster.run("claim", "wh07", "--task", "order/1", "--worker", "robot-2");
  const holder = [String(claim.tasks[0].token), "--worker", "robot-2"];
  cluster.run("complete", "wh07", "order/1", ...holder, "--result", '{"kg": 1.10}');
  await find(page, "order/1");
  await openHistory(page, "#found", "order/1");
  await sees(page, "dialog", "As of");

  const lines = await page.locator("dialog .event > span").allTextContents();
  assert.deepEqual(
    lines.map((line) => line.replace(/, \d+ (s|min) later$/, "").replace(/by \S+, in/, "in")),
    [
      "enqueued in queue pick",
      "claimed attempt 1, holder robot-1",
      "overdue holder robot-1",
      "released holder robot-1, by dana",
      "claimed attempt 2, holder robot-2",
      "completed holder robot-2",
    ],
  );
  await sees(page, "dialog .event", `Reason: ${reason}`);
  await sees(page, "dialog .event", '{"kg":1.10}');
  const { finished_at } = cluster.run("task", "wh07", "order/1");
  await sees(page, "dialog dl", new RegExp(`Finished.*${inTokyo(finished_at)}`));

  for (const width of [320, 768, 1360]) {
    await page.setViewportSize({ width, height: 800 });
    await photograph(page, `history-${width}`);
    assert.ok(await page.locator("dialog").evaluate((box) => box.scrollWidth <= box.clientWidth));
  }
  await press(page, "Close");
  await page.locator("dialog").waitFor({ state: "hidden" });
});

test("a history that could not be read, or lacks its beginning, says so", async (t) => {
  cluster.strand("gaps", "order-2");
  const page = await openDashboard(t);
  await page.route("**/history", (route) => route.abort(), { times: 1 });
  await openHistory(page, "#stranded", "order-2");
  await sees(page, "dialog", /robot-12.*Its history is not known. The node does not answer./);
  await press(page, "Close");

  await page.route("**/history", async (route) => {
    const { events } = await (await route.fetch()).json();
    await route.fulfill({ json: { events: events.slice(1) } });
  });
  await openHistory(page, "#stranded", "order-2");
  await sees(page, "dialog", /Earlier events are left out.*claimed attempt 1/);
});

test("the longest wait can be brought to the top, past 100 deeper queues", async (t) => {
  cluster.run("enqueue", "waits", "forgotten", "{}");
  const page = await openDashboard(t);
  await sees(page, "#queues tr", /waitsforgotten 1\d+ (s|min)/);
  await photograph(page, "waits");

  await page.route("**/v1/queues?*", async (route) => {
    const answer = await (await route.fetch()).json();
    const real = answer.queues.find((/** @type {Queue} */ { queue }) => queue === "forgotten");
    if (real) {
      const deeper = Array.from({ length: 100 }, (_, n) => ({ ...real, queue: `q${n}`, ready: 9 }));
      real.oldest_ready_ms = 3 * 3_600_000 + 59_000;
      answer.queues.push(...deeper);
    }
    await route.fulfill({ json: answer });
  });
  await sees(page, "#queues-pages", /1–50 of 10\d/);
  assert.doesNotMatch(await page.locator("#queues").innerText(), /forgotten/);

  await page.getByLabel("Order of queues").selectOption("Longest wait first");
  await sees(page, "#queues tbody tr:first-child", /forgotten 13 h/);
  await page.getByLabel("Order of queues").selectOption("Deepest first");
  for (const place of ["51–100", "101–"]) {
    await page.locator("#queues-pages").getByRole("button", { name: "Next" }).click();
    await sees(page, "#queues-pages", place);
  }
  await sees(page, "#queues tr", "forgotten");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
