// Waves, changes in bulk, long lists and links, on a phone and on a tablet.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { find, launch, openTab, photograph, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { press, pressSteady } from "./supervising.js";

/** @typedef {import("playwright-core").Page} Page */

const DEVICES = {
  phone: { viewport: { width: 390, height: 664 }, hasTouch: true, isMobile: true },
  tablet: { viewport: { width: 820, height: 1100 }, hasTouch: true, isMobile: true },
};

const browser = await launch();
const cluster = new Cluster(1, "--groups", "2");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t @param {(page: Page) => Promise<unknown>} [prepare] */
async function open(t, link = "", device = DEVICES.tablet, prepare) {
  const page = await openTab(t, browser, cluster.url(1), device);
  await prepare?.(page);
  await page.goto(cluster.url(1) + link);
  return page;
}

/** @param {string} zone @param {number} count @param {string[]} options */
function enqueue(zone, count, ...options) {
  cluster.run("enqueue", zone, "pick", ...Array(count).fill("0"), ...options);
}

/** @param {Page} page @param {string} name */
function tap(page, name) {
  return pressSteady(page.getByRole("button", { name }), "tap");
}

for (const [zone, device] of Object.entries(DEVICES)) {
  test(`a wave is followed and recalled on a ${zone}`, async (t) => {
    const tag = "<b>wave</b> 7/#&";
    enqueue(zone, 300, "--tag", tag);
    enqueue(zone, 5);
    const { tasks } = cluster.run("claim", zone, "pick", "--max", "78");
    const done = tasks
      .slice(3)
      .flatMap((/** @type {{id: string, token: number}} */ it) => [it.id, String(it.token)]);
    cluster.run("complete", zone, ...done);
    const page = await open(t, "", device);

    await page.getByLabel("The wave's zone").fill(zone);
    await page.getByLabel("The wave's tag").fill(`${tag} `);
    await tap(page, "Show");
    await sees(page, "#progress", /25% finished: 75 of 300 tasks75 completed3 claimed222 ready/);
    await sees(page, "#progress-tasks", /ready.*pick/);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= screen.width));
    await photograph(page, `wave-${zone}`);

    await tap(page, "Recall all");
    await sees(page, "dialog", `Recall wave ${tag} in ${zone}?222 tasks will be cancelled`);
    await sees(page, "dialog", "Devices hold 3 more tasks");
    await photograph(page, `recall-${zone}`);
    await press(page, "Recall 225 tasks");

    await sees(page, "#notices", "222 tasks cancelled, and 3 held");
    await sees(page, "#progress", "99% finished");
    assert.equal(cluster.run("queues", zone, "pick").ready, 5);
  });
}

test("a tap does not count if the page moves under it, and the next one does", async (t) => {
  enqueue("moved", 2, "--tag", "w");
  const page = await open(t, "#zone=moved&tag=w", DEVICES.phone);
  const touches = await page.locator("#progress-counts").evaluateHandle((counts) => {
    const seen = { count: 0 };
    addEventListener("touchstart", () => seen.count++ || counts.after("More news. ".repeat(9)));
    return seen;
  });

  await tap(page, "Recall all");

  await sees(page, "dialog", "2 tasks will be cancelled");
  assert.ok((await touches.jsonValue()).count > 1);
});

test("a recall whose answer is lost spares the tasks that came after it", async (t) => {
  enqueue("lost", 4, "--tag", "w");
  const page = await open(t, "#zone=lost&tag=w");
  const slow = { status: 504, json: { error: { code: "outcome_unknown", message: "Not yet." } } };
  await page.route("**/cancel", (route) => route.fulfill(slow), { times: 1 });
  await page.route("**/cancel", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tap(page, "Recall all");
  await press(page, "Recall 4 tasks");
  await sees(page, "dialog", "It may have begun");

  enqueue("lost", 5, "--tag", "w");
  await press(page, "Try again");

  await sees(page, "#notices", "4 tasks cancelled");
  assert.equal(cluster.run("tag", "lost", "w").ready, 5);
});

test("dead work shows at a glance, has pages and a filter, and is redriven", async (t) => {
  cluster.run("configure", "dead", "pick", "--max-attempts", "1", "--on-overdue", "requeue");
  enqueue("dead", 119);
  enqueue("dead", 1, "--id", "Needle");
  cluster.run("claim", "dead", "pick", "--max", "120", "--lease", "1ms");
  cluster.run("configure", "resting", "pack", "--paused", "true");
  const page = await open(t);

  await tap(page, "Paused queues 1");
  assert.deepEqual(await page.locator("#queues tbody a").allInnerTexts(), ["pack"]);
  await tap(page, "Dead tasks 120");
  await sees(page, "#stranded-pages", "1–50 of 120");
  await tap(page, "Next");
  await sees(page, "#stranded-pages", "51–100 of 120");
  await page.getByLabel("Filter tasks").fill("needle");
  await sees(page, "#stranded tbody", /^deaddeadNeedleIts lease ran out on its last attempt/);
  assert.equal(await page.locator("#stranded tbody tr").count(), 1);

  await page.getByLabel("Order of queues").selectOption("Deepest first");
  await page.locator("#queues tr", { hasText: "deadpick" }).getByRole("link").tap();
  await page.getByLabel("State of tasks").selectOption("Dead tasks");
  for (const place of ["Page 2", "Page 3"]) {
    await page.locator("#progress").getByRole("button", { name: "Next" }).tap();
    await sees(page, "#progress-pages", place);
  }
  await sees(page, "#progress-tasks tr:last-child", "Needle");
  await photograph(page, "queue-tablet");
  await tap(page, "Redrive the dead");
  await page.getByLabel("Reason").fill("scanner mended");
  await press(page, "Redrive 120 tasks");

  await sees(page, "#glance", "Dead tasks0");
  const { state, reason } = cluster.run("task", "dead", "Needle");
  assert.deepEqual({ state, reason }, { state: "ready", reason: "scanner mended" });
});

test("tasks that fall overdue while the dialog is open are asked about", async (t) => {
  cluster.strand("more", "a", "robot-a", "pallet-a");
  const page = await open(t, "#zone=more&queue=pick");
  await tap(page, "Take back the overdue");
  await sees(page, "dialog", "carrying out 1 overdue task.");

  cluster.strand("more", "b", "robot-b", "pallet-b");
  await sees(page, "#progress-counts", "2 overdue");
  await press(page, "Release 1 task");

  await sees(page, "dialog", "Nothing was changed");
  assert.equal(cluster.run("queues", "more", "pick").overdue, 2);
  await press(page, "Release 2 tasks");
  await sees(page, "#notices", "2 overdue tasks released");
});

/** Completes an overdue task as its holder. @param {string} zone @param {string} worker */
function finish(zone, worker) {
  const [{ id, token }] = cluster.run("worker", zone, worker).held;
  cluster.run("complete", zone, id, String(token), "--worker", worker);
}

/** Makes a change after the page's last look, and before its write.
 * @param {Page} page @param {() => void} change */
function justBeforeWrite(page, change) {
  const intervene = (/** @type {import("playwright-core").Route} */ route) => {
    change();
    return route.abort();
  };
  return page.route(/\/(release|cancel)$/, intervene, { times: 1 });
}

test("a task that takes the place of the overdue one is not released unseen", async (t) => {
  cluster.strand("swap", "a", "robot-a", "pallet-a");
  const page = await open(t, "#zone=swap&queue=pick");
  await tap(page, "Take back the overdue");
  await justBeforeWrite(page, () => {
    finish("swap", "robot-a");
    cluster.strand("swap", "b", "robot-b", "pallet-b");
  });
  await press(page, "Release 1 task");
  await press(page, "Try again");

  await sees(page, "#notices", "released");
  assert.equal(cluster.run("task", "swap", "b").holder, "robot-b");
  await sees(page, "#notices", "0 overdue tasks released. 1 had changed");
});

test("a wave's overdue tasks are named, and only those are released", async (t) => {
  for (const [zone, id, tag] of /** @type {const} */ ([
    ["named", "a", "w"],
    ["named", "b", "other"],
    ["named-2", "c", "w"],
  ])) {
    enqueue(zone, 1, "--id", id, "--tag", tag);
    cluster.run("claim", zone, "--task", id, "--worker", `robot-${id}`, "--lease", "1ms");
  }
  const page = await open(t, "#zone=named&tag=w", DEVICES.phone);
  await page.route("**/release", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tap(page, "Take back the overdue");
  await sees(page, "dialog ul", /^robot-a holds a$/);
  await photograph(page, "take-back");
  await press(page, "Release 1 task");
  await press(page, "Try again");

  await sees(page, "#notices", "1 overdue task released.");
  assert.equal(cluster.run("queues", "named", "pick").overdue, 1);
  assert.equal(cluster.run("queues", "named-2", "pick").overdue, 1);
  assert.match(cluster.run("history", "named", "a").events.at(-1).by, /^anyone\/dashboard-/);
});

test("a task that joins the wave at the last moment is asked about", async (t) => {
  enqueue("joins", 1, "--id", "old", "--tag", "w");
  const page = await open(t, "#zone=joins&tag=w");
  await tap(page, "Recall all");
  await justBeforeWrite(page, () => {
    cluster.run("cancel", "joins", "old");
    enqueue("joins", 1, "--id", "new", "--tag", "w");
  });
  await press(page, "Recall 1 task");
  await press(page, "Try again");

  await sees(page, "dialog, #notices", /more such tasks have come|1 task cancelled/);
  assert.equal(cluster.run("task", "joins", "new").state, "ready");
  await press(page, "Recall 1 task");
  await sees(page, "#notices", "1 task cancelled");
});

test("a task that dies at the last moment is asked about", async (t) => {
  enqueue("dies", 2);
  const giveUp = () => {
    const [{ id, token }] = cluster.run("claim", "dies", "pick").tasks;
    cluster.run("requeue", "dies", id, String(token), "--dead");
  };
  giveUp();
  const page = await open(t, "#zone=dies&queue=pick");
  await tap(page, "Redrive the dead");
  await justBeforeWrite(page, giveUp);
  await press(page, "Redrive 1 task");
  await press(page, "Try again");

  await sees(page, "dialog, #notices", /more such tasks have come|made ready/);
  assert.equal(cluster.run("queues", "dies", "pick").dead, 2);
  await press(page, "Redrive 2 tasks");
  await sees(page, "#notices", "2 dead tasks made ready");
});

test("a recall counts the tasks that wait for its own", async (t) => {
  enqueue("chain", 1, "--id", "held", "--tag", "M");
  cluster.run("claim", "chain", "pick");
  enqueue("chain", 1, "--id", "m", "--tag", "M");
  enqueue("chain", 1, "--id", "n", "--after", "m", "--after", "held", "--tag", "N");
  enqueue("chain", 2, "--after", "n", "--tag", "N");
  enqueue("chain", 1, "--after", "held", "--tag", "N");
  enqueue("chain", 1, "--id", "goes-on", "--after", "m", "--on-cancelled", "continue");
  enqueue("chain", 1, "--after", "goes-on");
  enqueue("chain", 1, "--id", "apart");
  enqueue("chain", 5, "--after", "apart", "--tag", "N");
  const page = await open(t, "#zone=chain&tag=M");
  await page.evaluate(() => {
    AbortSignal.timeout = () => new AbortController().signal; // Or a busy machine gets a bound.
  });

  await tap(page, "Recall all");
  await sees(page, "dialog", /cancels 3 other tasks.*holders stop, it also cancels 1 other task/);
  await photograph(page, "recall-dependants");
  enqueue("chain", 1, "--after", "n", "--tag", "N");
  await press(page, "Recall 2 tasks");
  await sees(page, "dialog", /more such tasks have come/);
  await sees(page, "dialog", "cancels 4 other tasks");
  await press(page, "Recall 2 tasks");

  await sees(page, "#notices", /1 task cancelled.*also cancels 4 other tasks/);
  assert.equal(cluster.run("tag", "chain", "N").cancelled, 4);
});

test("a count that takes too long does not hold up a recall", async (t) => {
  enqueue("slow", 1, "--id", "m", "--tag", "M");
  enqueue("slow", 2, "--after", "m");
  const page = await open(t, "#zone=slow&tag=M");
  await page.route(/state=blocked/, () => {});

  await tap(page, "Recall all");
  await sees(page, "dialog", "up to 2 other tasks");
  await press(page, "Recall 1 task");

  await sees(page, "#notices", "1 task cancelled");
});

test("among too many blocked tasks, it gives a bound", async (t) => {
  enqueue("web", 1, "--id", "m", "--tag", "M");
  for (const count of [1000, 1000, 1]) {
    enqueue("web", count, "--after", "m");
  }
  const page = await open(t, "#zone=web&tag=M");

  await tap(page, "Recall all");

  await sees(page, "dialog", "up to 2,001 other tasks");
  enqueue("web", 1, "--after", "m");
  await press(page, "Recall 1 task");
  await sees(page, "dialog", /up to 2,002 other tasks.*Any that are added/);
  enqueue("web", 1, "--after", "m");
  await press(page, "Recall 1 task");
  await sees(page, "#notices", /1 task cancelled.*up to 2,003 other tasks/);
});

test("a search has a link, and says what a blocked task waits for", async (t) => {
  enqueue("steps", 1, "--id", "pack 9/#&");
  const page = await open(t);
  await find(page, "pack 9/#&");
  const link = await page.locator("#found-link").getAttribute("href");
  assert.equal(page.url(), cluster.url(1) + link);

  const other = await open(t, link ?? "", DEVICES.phone, (tab) =>
    tab.route("**/v1/tasks?name=*", async (route) => {
      const answer = await (await route.fetch()).json();
      for (const task of answer.tasks) {
        Object.assign(task, { state: "blocked", waiting_for: ["pick-9"] });
      }
      await route.fulfill({ json: answer });
    }),
  );

  await sees(other, "#found tr", /blocked.*pack 9.*waits for pick-9/);
  await other.unrouteAll({ behavior: "ignoreErrors" });
  await page.goBack();
  await page.locator("#found").waitFor({ state: "hidden" });
});

test("a failed refresh keeps the rows, marked as old", async (t) => {
  cluster.strand("kept", "order-k");
  const page = await open(t, "#find=order-k", DEVICES.phone);
  const panels = ["#queues", "#stranded", "#found"];
  await Promise.all(panels.map((panel) => sees(page, `${panel} tr:not(:has(.old))`, "kept")));

  await page.route(/v1\/(queues|tasks)\?/, (route) => route.abort());

  await Promise.all(panels.map((panel) => sees(page, `${panel} tr:has(.old)`, "kept")));
  await sees(page, "#glance", /Overdue tasks\d+ old/);
  assert.equal(await page.getByRole("button", { name: "Release" }).count(), 0);
  await photograph(page, "old-rows");
  await page.unrouteAll();
  await page.locator(".old").first().waitFor({ state: "detached" });
});

test("a task's time overdue does not go by the browser's date", async (t) => {
  cluster.strand("trend", "order-t");
  const time = Date.now() + 30 * 86_400_000;
  const page = await open(t, "", DEVICES.tablet, (tab) => tab.clock.install({ time }));

  await sees(page, "#stranded tr", /order-t.*\d (s|min) since/);
});

test("a task that crashes its device is listed though its lease runs", async (t) => {
  cluster.run("configure", "crash", "pick", "--max-attempts", "1");
  enqueue("crash", 1, "--id", "poison");
  for (const _ of [0, 1, 2]) {
    cluster.run("claim", "crash", "pick", "--worker", "robot-c");
  }
  const page = await open(t);

  await tap(page, "Crash loops 1");

  await sees(page, "#stranded tbody", /^claimedcrash loop: resumed 2 timescrashpoisonrobot-c/);
});
