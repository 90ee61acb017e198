// What the page says of a queue, a list or a change must be what the cluster holds or does.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { boxOf, find, launch, openTab, photograph, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { press, pressSteady } from "./supervising.js";

/** @typedef {import("playwright-core").Page} Page */

const SMALL_PHONE = { viewport: { width: 375, height: 553 }, hasTouch: true, isMobile: true };

const browser = await launch();
const cluster = new Cluster(1, "--groups", "2");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/**
 * @param {import("node:test").TestContext} t
 * @param {import("playwright-core").BrowserContextOptions} [device]
 * @param {(page: Page) => Promise<unknown>} [prepare]
 */
async function open(t, link = "", device, prepare) {
  const page = await openTab(t, browser, cluster.url(1), device);
  await page.addInitScript(() => {
    AbortSignal.timeout = () => new AbortController().signal; // Or a busy machine gets a bound.
  });
  await prepare?.(page);
  await page.goto(cluster.url(1) + link);
  return page;
}

/** @param {string} zone @param {number} count @param {string[]} options */
function enqueue(zone, count, ...options) {
  cluster.run("enqueue", zone, "pick", ...Array(count).fill("0"), ...options);
}

/** Spares a command's start for each task. @param {Page} page @param {string} zone @param {object[]} tasks */
async function enqueueAll(page, zone, tasks) {
  /** @param {string} verb @param {string} key @param {object} data */
  const post = async (verb, key, data) => {
    const options = { headers: { "Idempotency-Key": key }, data, failOnStatusCode: true };
    return (await page.request.post(`${cluster.url(1)}v1/zones/${zone}/${verb}`, options)).json();
  };
  const { session } = await post("sessions", crypto.randomUUID(), {});
  const whole = tasks.map((task) => ({ payload: 0, ...task }));
  await post("enqueue", `${session}:1`, { queue: "pick", tasks: whole });
}

/** @param {Page} page @param {string} name */
function click(page, name) {
  return pressSteady(page.getByRole("button", { name }), "click");
}

test("a queue's trend is the change in its ready tasks", async (t) => {
  enqueue("drains", 600);
  enqueue("grows", 100);
  enqueue("untouched", 1);
  const page = await open(t);
  await sees(page, "#queues tr", "untouchedpick");

  cluster.run("claim", "drains", "pick", "--max", "540");
  enqueue("grows", 9);

  await sees(page, "#queues tr", /drainspick ↘ −540 in \d+ s 60/);
  await sees(page, "#queues tr", /growspick ↗ \+9 in \d+ s 109/);
  assert.equal(await page.locator("#queues tr:has-text('untouched') .badge").count(), 0);
});

test("a take-back says what it cancels, before and after", async (t) => {
  for (const id of ["a", "b", "c"]) {
    cluster.strand("back", id, `robot-${id}`, `pallet-${id}`);
  }
  enqueue("back", 1, "--id", "pack", "--after", "b");
  enqueue("back", 3, "--after", "pack");
  cluster.run("cancel", "back", "b");
  enqueue("back", 2, "--after", "a");
  const page = await open(t, "#zone=back&queue=pick");

  await click(page, "Take back the overdue");
  await sees(page, "dialog li", "robot-b holds b will be cancelled");
  await sees(page, "dialog", /1 task will be cancelled.*also cancels 4 other tasks/);
  await photograph(page, "take-back-cancels");
  // The command line would refuse to add a task that will never be done.
  await enqueueAll(page, "back", [{ after: ["b"] }]);
  await press(page, "Release 3 tasks");
  await sees(page, "dialog", /also cancels 5 other tasks.*Nothing was changed/);
  await page.route("**/release", async (route) => {
    await sees(page, "dialog", /Releasing task \d of 3/);
    await route.continue();
  });
  await press(page, "Release 3 tasks");

  await sees(page, "#notices", "2 overdue tasks released. 1 cancelled as requested, with 5 other");
  const { ready, cancelled } = cluster.run("queues", "back", "pick");
  assert.deepEqual({ ready, cancelled }, { ready: 2, cancelled: 6 });
});

test("a recall that is tried again counts its dependants again", async (t) => {
  enqueue("again", 1, "--id", "m", "--tag", "M");
  const page = await open(t, "#zone=again&tag=M");
  await page.route("**/cancel", (route) => route.abort(), { times: 1 });
  await click(page, "Recall all");
  await press(page, "Recall 1 task");
  await sees(page, "dialog", "It may have begun");

  enqueue("again", 5, "--after", "m");
  await press(page, "Try again");

  await sees(page, "dialog, #notices", /also cancels 5 other tasks|1 task cancelled/);
  assert.equal(cluster.run("queues", "again", "pick").cancelled, 0);
});

test("a new dependant does not take the place of one that was only possible", async (t) => {
  enqueue("place", 1, "--id", "held", "--tag", "M");
  const [{ token }] = cluster.run("claim", "place", "pick").tasks;
  enqueue("place", 1, "--id", "m", "--tag", "M");
  enqueue("place", 1, "--after", "held");
  const page = await open(t, "#zone=place&tag=M");
  await click(page, "Recall all");
  await sees(page, "dialog", "If the holders stop, it also cancels 1 other task");

  cluster.run("complete", "place", "held", String(token));
  enqueue("place", 1, "--id", "new", "--after", "m");
  await press(page, "Recall 2 tasks");

  await sees(page, "dialog, #notices", /more such tasks have come|1 task cancelled/);
  assert.equal(cluster.run("task", "place", "new").state, "blocked");
});

test("a search says that a pallet may have more waiting tasks, in view on a small phone", async (t) => {
  enqueue("pallets", 16, "--lock", "pallet-x");
  cluster.run("claim", "pallets", "pick");
  const page = await open(t, "", SMALL_PHONE);
  await sees(page, "#glance", "Dead tasks");

  await find(page, "pallet-x");

  await sees(page, "#found", "More tasks may be waiting for this lock");
  const { y, height } = await boxOf(page.locator("#found tbody tr").first());
  assert.ok(y >= 0 && y + height <= SMALL_PHONE.viewport.height, `its first row is at ${y}`);
});

test("a search finds tasks by any of their locks, and says that an aisle is closed", async (t) => {
  enqueue("aisles", 2, "--lock", "pallet-y", "--lock", "aisle-y");
  cluster.run("configure", "aisles", "--lock", "aisle-y", "--capacity", "0");
  const page = await open(t, "");
  await sees(page, "#glance", "Dead tasks");

  await find(page, "aisle-y");

  await sees(page, "#found", "The lock aisle-y in aisles is closed. Holders: 0.");
  await sees(page, "#found tbody", "pallet-y, aisle-y");
});

test("a search tells of a closed aisle that no task names, or that many locks precede", async (t) => {
  enqueue("empty", 1);
  cluster.run("configure", "empty", "--lock", "aisle-e", "--capacity", "0");
  const page = await open(t);
  for (const zone of ["busy-1", "busy-2"]) {
    const tasks = Array.from({ length: 9 }, (_, at) => ({ locks: [`pallet-${at}`, "aisle-b"] }));
    await enqueueAll(page, zone, tasks);
    cluster.run("configure", zone, "--lock", "aisle-b", "--capacity", "0");
  }

  await find(page, "aisle-e", "empty");
  await sees(page, "#found .problem", "The lock aisle-e in empty is closed");

  await find(page, "aisle-b");
  await sees(page, "#found .problem", "The lock aisle-b in busy-1 is closed");
  await sees(page, "#found .problem", "The lock aisle-b in busy-2 is closed");
  await page.locator("#found tbody a[href*='queue=pick']").first().click();
  await sees(page, "#progress-name", "queue pick in busy-");
});

test("a release says that its task's aisle is closed, and Back closes its dialog", async (t) => {
  cluster.strand("shut", "in-aisle", "robot-s", "aisle-s");
  cluster.run("configure", "shut", "--lock", "aisle-s", "--capacity", "0");
  const page = await open(t);
  await find(page, "in-aisle");

  await pressSteady(page.locator("#found").getByRole("button", { name: "Release" }), "click");

  await sees(page, "dialog", "The lock aisle-s in shut is closed");
  assert.doesNotMatch(await page.locator("dialog").innerText(), /free at once|another device/);
  await page.goBack();
  await page.locator("dialog").waitFor({ state: "hidden" });
});

test("a recall and a release say which tasks they start", async (t) => {
  const page = await open(t, "#zone=onward&tag=W");
  const goesOn = { on_cancelled: "continue" };
  await enqueueAll(page, "onward", [
    ...["held", "p1", "p2"].map((id) => ({ id, tag: "W" })),
    { id: "other" },
    ...["held", "p1", "p2"].map((pick) => ({ id: `pack-${pick}`, after: [pick], ...goesOn })),
    { id: "label", after: ["p1"] },
    { id: "ship", after: ["label"], ...goesOn },
    { id: "stays", after: ["p1", "other"], ...goesOn },
  ]);
  cluster.run("claim", "onward", "--task", "held", "--worker", "robot-o");
  const ready = () => cluster.run("queues", "onward", "pick").ready;
  await sees(page, "#progress-counts", "1 claimed");

  await click(page, "Recall all");
  await sees(page, "dialog", /cancels 1 other task.*STARTS 3 other tasks.*1 other task.*START/);
  await press(page, "Recall 3 tasks");
  await sees(page, "#notices", "2 tasks cancelled");
  assert.equal(ready(), 1 + 3);

  await click(page, "Recall all");
  await sees(page, "dialog", /\?Devices hold 1 task/);
  await press(page, "Close");
  await find(page, "robot-o");
  await pressSteady(page.locator("#found").getByRole("button", { name: "Release" }), "click");
  await sees(page, "dialog", "That STARTS 1 other task");
  await press(page, "Release and cancel");
  await sees(page, "#notices", "taken from its holder and cancelled");
  assert.equal(ready(), 1 + 3 + 1);
});

test("a recall of thousands does not say that it cancels the tasks that it starts", async (t) => {
  const page = await open(t, "#zone=thousands&tag=W");
  const picks = Array.from({ length: 800 }, (_, at) => at);
  for (const part of ["a", "b", "c"]) {
    const ids = picks.map((at) => part + at);
    await enqueueAll(
      page,
      "thousands",
      ids.map((id) => ({ id, tag: "W" })),
    );
    await enqueueAll(
      page,
      "thousands",
      ids.map((id) => ({ after: [id], on_cancelled: "continue" })),
    );
  }

  await click(page, "Recall all");

  await sees(page, "dialog", /STARTS waiting tasks.*up to 2,400 other tasks/);
  assert.doesNotMatch(await page.locator("dialog").innerText(), /also cancels/);
});

test("on a phone, controls fit a finger and graphs their tiles", async (t) => {
  const page = await open(t, "", SMALL_PHONE);
  const tile = page.locator(".tile:has(svg)", { hasText: "99th" });

  const [outer, graph] = [await boxOf(tile), await boxOf(tile.locator("svg"))];

  assert.ok(graph.y + graph.height <= outer.y + outer.height);
  assert.ok((await boxOf(page.getByRole("button", { name: "Find" }))).height >= 44);
  await photograph(page, "small-phone");
});

test("a tile clears its list's filter, and a paused queue says so", async (t) => {
  enqueue("paused", 1, "--id", "gone");
  const [{ token }] = cluster.run("claim", "paused", "pick").tasks;
  cluster.run("requeue", "paused", "gone", String(token), "--dead");
  cluster.run("configure", "paused", "pick", "--paused", "true");
  const page = await open(t, "#zone=paused&queue=pick");
  await page.getByLabel("Filter tasks").fill("something else");
  await sees(page, "#stranded", "No task matches the filter");

  await click(page, "Dead tasks 1");

  await sees(page, "#stranded tr", /deadpausedgone.*pick/);
  await sees(page, "#progress-counts", "No device is given its tasks");
  await click(page, "Redrive the dead");
  await sees(page, "dialog", "No device is given a task of a paused queue: pick");
});

test("a link keeps the keyboard's focus while its list is drawn anew", async (t) => {
  enqueue("focus", 1);
  const page = await open(t);
  await page.locator("#queues a[href*='zone=focus']").focus();

  enqueue("focus", 776);

  await sees(page, "#queues tr", /focuspick.*777/);
  assert.match(
    await page.evaluate(() => document.activeElement?.outerHTML ?? ""),
    /^<a [^>]*zone=focus/,
  );
});

test("a restored cluster says that it is quarantined, until it is resumed", async (t) => {
  enqueue("restored", 1);
  cluster.strand("restored", "stuck");
  const restored = new Cluster(1, "--groups", "2", "--for-restore");
  t.after(() => restored.close());
  restored.restoreFrom(cluster);
  await restored.mend();
  const page = await openTab(t, browser, restored.url(1));
  await page.goto(`${restored.url(1)}#zone=restored&queue=pick`);

  await sees(
    page,
    "#verdict",
    /quarantined in 2 of 2 groups.*ready\. ?A recovery.*run viewq resume/,
  );
  await sees(page, "#queues tr", "restoredpick quarantined");
  await sees(page, "#progress-counts", "quarantined");
  await photograph(page, "quarantined");

  await find(page, "stuck");
  await pressSteady(page.locator("#found").getByRole("button", { name: "Release" }), "click");
  await sees(page, "dialog", "The zone is quarantined, so no device is given a task");
  await press(page, "Close");

  restored.run("resume", "restored");
  await sees(page, "#verdict", /ROBOTS MAY BE MOVING.*begin with restored\./);

  restored.run("resume");
  await sees(page, "#verdict", "All 2 groups serving");
});
