// What a supervisor reads on the page must be true, whole and current.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { find, launch, openTab, photograph, sees, setHidden } from "./browser.js";
import { Cluster } from "./cluster.js";
import { openRelease, press, pressSteady } from "./supervising.js";

/** @typedef {import("playwright-core").Page} Page */

const browser = await launch();
const cluster = new Cluster(1, "--groups", "4");
before(() => cluster.mend());
after(() => Promise.all([browser.close(), cluster.close()]));

/** @param {import("node:test").TestContext} t @param {(page: Page) => Promise<unknown>} [prepare] */
async function openDashboard(t, prepare) {
  const page = await openTab(t, browser, cluster.url(1));
  await prepare?.(page);
  await page.goto(cluster.url(1));
  return page;
}

/** Holds the zone's next release back until the returned function is called. @param {Page} page @param {string} zone */
async function delayRelease(page, zone) {
  let letGo = () => {};
  const allowed = new Promise((allow) => {
    letGo = () => allow(undefined);
  });
  await page.route(`**/${zone}/release`, (route) => allowed.then(() => route.continue()));
  return letGo;
}

/** Lists the names and numbers that have a character cut off or covered. @param {Page} page @param {string} selector */
function obscured(page, selector) {
  return page.locator(selector).evaluateAll((elements) =>
    elements
      .filter((element) => {
        const text = /** @type {Text} */ (element.firstChild);
        return Array.from({ length: text.length }).some((_, index) => {
          const range = new Range();
          range.setStart(text, index);
          range.setEnd(text, index + 1);
          // Only vertically, since nobody would think of scrolling a name sideways.
          for (let box = element.parentElement; box; box = box.parentElement) {
            const top = Math.max(0, box.getBoundingClientRect().top);
            box.scrollTop += range.getBoundingClientRect().top - top - 100;
          }
          const { x, y, width, height } = range.getBoundingClientRect();
          return document.elementFromPoint(x + width / 2, y + height / 2) !== element;
        });
      })
      .map((element) => element.textContent),
  );
}

test("every name is whole at every width", async (t) => {
  const long = "wh07-freezer-aisle-12-level-3-position";
  cluster.strand("wh07-freezer", "order-48113", "robot-127", "pallet-0917");
  cluster.strand(`${long}-a`, `${"W".repeat(199)}1`, "robot-127/arm", `${long}-17`);
  cluster.strand(`${long}-b`, "order-48114", "robot-127\u00a0", "pallet-0917 ");
  const page = await openDashboard(t);
  await find(page, "robot-127");
  await sees(page, "#found tr", "robot-127\\u00a0pallet-0917\\u0020");
  await sees(page, "#stranded tr", "order-48114");

  for (const width of [320, 390, 768, 1024, 1360]) {
    await page.setViewportSize({ width, height: 800 });
    await page.evaluate(() => new Promise(requestAnimationFrame));
    await photograph(page, `names-${width}`);
    assert.deepEqual(await obscured(page, "td .name, td button"), [], `at ${width}`);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));

    await openRelease(page, "WWW1");
    await photograph(page, `names-dialog-${width}`);
    assert.deepEqual(await obscured(page, "dialog .name"), [], `at ${width}`);
    await press(page, "Close");
  }
});

test("a refresh keeps a phone's place in a list", async (t) => {
  const page = await openDashboard(t, (tab) => tab.setViewportSize({ width: 390, height: 800 }));
  for (const number of [1, 2, 3, 4]) {
    cluster.strand("scroll", `scrolled-${number}`, "robot-1", `pallet-${number}`);
  }
  await sees(page, "#stranded tr", "scrolled-4");
  const list = page.locator("#stranded");
  const place = await list.evaluate((element) => {
    element.scrollTop = element.scrollHeight;
    return element.scrollTop;
  });

  cluster.strand("scroll", "scrolled-5", "robot-1", "pallet-5");
  await sees(page, "#stranded tr", "scrolled-5");

  assert.ok(place > 0 && (await list.evaluate((element) => element.scrollTop)) >= place);
});

test("a search forgives spaces and letter case, in a zone that is new", async (t) => {
  // The page never learns of the zone from its list of queues.
  const page = await openDashboard(t, (tab) =>
    tab.route("**/v1/queues?*", (route) =>
      route.fulfill({ json: { queues: [], unavailable_groups: [] } }),
    ),
  );
  cluster.strand("Typing", "Order-aB", "Robot-x3", "Pallet-x3");

  for (const [name = "", zone] of [
    ["Pallet-x3"],
    [" pallet-X3\u00a0"],
    ["ROBOT-X3", "typing "],
    ["order-ab\u200b", " "],
  ]) {
    await find(page, name, zone);
    await sees(page, "#found tr", "TypingOrder-aBRobot-x3Pallet-x3");
    assert.equal(await page.locator("#found .problem").count(), 0);
  }
  await find(page, "Pallet-x3", "Typign");
  await sees(page, "#found", /Found 1 outside the zone that you named.*Robot-x3/);
});

test("a search that fails never says that nothing is held", async (t) => {
  const page = await openDashboard(t);
  await find(page, "pallet-0");
  await sees(page, "#found", "Nothing is held");

  for (const answer of [
    { status: 404, body: "A proxy knows no such path." },
    { status: 429, json: { error: { code: "overloaded", message: "Too busy." } } },
    { json: { tasks: [], unavailable_groups: [2] } },
  ]) {
    await page.route(/v1\/(tasks|zones)/, (route) => route.fulfill(answer));
    await find(page, "pallet-0");
    await sees(page, "#found", "Not known.");
    assert.doesNotMatch(await page.locator("#found").innerText(), /nothing/i);
  }
});

test("results follow the task, and say so when they are out of date", async (t) => {
  const page = await openDashboard(t, (tab) => tab.clock.install());
  await find(page, "pallet-s");
  await sees(page, "#found", "Nothing is held");
  cluster.strand("stale", "order-s", "robot-s", "pallet-s");
  await page.clock.fastForward(6_000);
  await sees(page, "#found tr", "robot-s");

  await setHidden(page, true);
  await page.clock.fastForward(600_000);
  for (const panel of ["found", "stranded", "queues", "cluster"]) {
    await sees(page, `#${panel}-age`, "Out of date");
  }
  await photograph(page, "out-of-date");

  await setHidden(page, false);
  await page.locator(".outdated").first().waitFor({ state: "detached" });
  await page.route("**/v1/tasks?name=*", (route) => route.abort());
  await sees(page, "#found", "Not known. The node does not answer.");
});

test("the dialog says when a release will cancel the task", async (t) => {
  cluster.strand("recall", "order-c1");
  cluster.run("cancel", "recall", "order-c1");
  const page = await openDashboard(t);
  await sees(page, "#stranded tr", /cancel requested.*order-c1/);

  await openRelease(page, "order-c1");
  await sees(page, "dialog", "The task will be cancelled");
  assert.doesNotMatch(await page.locator("dialog").innerText(), /becomes ready/);
  await photograph(page, "release-and-cancel");
  await press(page, "Release and cancel");
  await page.locator("dialog").waitFor({ state: "hidden" });

  assert.equal(cluster.run("task", "recall", "order-c1").state, "cancelled");
});

test("a cancellation that is requested while the dialog is open is asked about", async (t) => {
  cluster.strand("recall-2", "order-c2");
  const page = await openDashboard(t);
  await openRelease(page, "order-c2");

  cluster.run("cancel", "recall-2", "order-c2");
  await press(page, "Release");

  await sees(page, "dialog", /The task will be cancelled.*It was not released/);
  assert.equal(cluster.run("task", "recall-2", "order-c2").state, "overdue");
});

test("a cancellation that overtakes the release is asked about", async (t) => {
  cluster.strand("recall-3", "order-c3");
  const page = await openDashboard(t);
  const letGo = await delayRelease(page, "recall-3");
  await openRelease(page, "order-c3");
  await Promise.all([page.waitForRequest("**/release"), press(page, "Release")]);

  cluster.run("cancel", "recall-3", "order-c3");
  letGo();

  await sees(page, "dialog", /The task will be cancelled.*It was not released/);
  assert.equal(cluster.run("task", "recall-3", "order-c3").state, "overdue");
});

test("a dialog from before a revival releases nothing", async (t) => {
  cluster.run("configure", "revival", "pick", "--max-attempts", "1");
  cluster.run("enqueue", "revival", "pick", "{}", "--id", "order-v");
  const claim = () =>
    cluster.run("claim", "revival", "pick", "--worker", "robot-v", "--lease", "1ms");
  const { token } = claim().tasks[0];
  const page = await openDashboard(t);
  await openRelease(page, "order-v");

  cluster.run("requeue", "revival", "order-v", String(token));
  cluster.run("release", "revival", "order-v");
  claim();
  await press(page, "Release");

  await sees(page, "dialog", "It was not released");
  assert.equal(cluster.run("task", "revival", "order-v").holder, "robot-v");
});

test("the dialog says that a paused queue gives the task to nobody", async (t) => {
  cluster.strand("paused", "order-p");
  cluster.run("configure", "paused", "pick", "--paused", "true");
  const page = await openDashboard(t);

  await openRelease(page, "order-p");

  await sees(page, "dialog", "No device is given a task of a paused queue: pick");
});

test("a task named .. is released", async (t) => {
  cluster.strand("dots", "..");
  const page = await openDashboard(t);

  await openRelease(page, "dots");
  await press(page, "Release");

  await sees(page, "#notices", "was released");
});

test("a name that is copied from the page is found", async (t) => {
  cluster.strand("copy", "order-y", "robot-y", "PALLET-8 ");
  const page = await openDashboard(t);

  await find(page, await page.locator("#stranded .name", { hasText: "PALLET-8" }).innerText());

  await sees(page, "#found tr", "robot-yPALLET-8\\u0020");
});

test("a dead task's reason is in its row", async (t) => {
  cluster.run("configure", "why", "pick", "--max-attempts", "1");
  cluster.run("enqueue", "why", "pick", "{}", "--id", "order-w");
  const { token } = cluster.run("claim", "why", "pick").tasks[0];
  cluster.run("requeue", "why", "order-w", String(token), "--reason", "bin is empty");

  await sees(await openDashboard(t), "#stranded tr", /dead.*order-w.*bin is empty/);
});

for (const [zone, isRefused] of Object.entries({ slow: false, refused: true })) {
  test(`a ${zone} release leaves the next task's dialog alone, and is reported`, async (t) => {
    cluster.strand(zone, `${zone}-1`, "robot-1", "pallet-1");
    cluster.strand(zone, `${zone}-2`, "robot-2", "pallet-2");
    const page = await openDashboard(t);
    const letGo = await delayRelease(page, zone);
    await openRelease(page, `${zone}-1`);
    // Not while the request is held: a command can take longer than the page waits for an answer.
    if (isRefused) {
      cluster.run("release", zone, `${zone}-1`);
    }
    await press(page, "Release");
    await press(page, "Close");
    await openRelease(page, `${zone}-2`);

    letGo();

    await sees(page, "#notices", RegExp(`${zone}-1 .* was ${isRefused ? "not " : ""}released`));
    await sees(page, "dialog[open]", `Release ${zone}-2`);
    await photograph(page, `${zone}-release`);
    assert.equal(cluster.run("task", zone, `${zone}-2`).state, "overdue");
  });
}

test("a release expects exactly what was shown", async (t) => {
  cluster.run("enqueue", "running", "pick", "{}", "--id", "order-r");
  cluster.run("claim", "running", "pick", "--worker", "robot-r");
  const page = await openDashboard(t);
  await find(page, "robot-r");
  await pressSteady(
    page.locator("#found tr", { hasText: "order-r" }).getByRole("button", { name: "Release" }),
    "click",
  );
  await sees(page, "dialog", "Its lease is still running");

  const [request] = await Promise.all([page.waitForRequest("**/release"), press(page, "Release")]);

  const { episode, ...rest } = request.postDataJSON().expect;
  assert.deepEqual(rest, {
    state: "claimed",
    holder: "robot-r",
    attempt: 1,
    cancel_requested: false,
  });
  assert.equal(typeof episode, "number");
  await sees(page, "#found", "Nothing is held");
});

test("a refused retry does not deny a release whose answer was lost", async (t) => {
  cluster.strand("doubt", "order-d");
  const page = await openDashboard(t);
  const forbidden = { status: 403, json: { error: { code: "forbidden", message: "Revoked." } } };
  await page.route("**/release", (route) => route.fulfill(forbidden));
  await page.route("**/release", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await openRelease(page, "order-d");
  await press(page, "Release");

  await press(page, "Try again");

  await sees(page, "dialog", "Revoked. It may have been released.");
});

test("a release that the browser has repeated by itself is not denied", async (t) => {
  cluster.strand("again", "order-twice");
  const page = await openDashboard(t);
  const refusal = { status: 503, json: { error: { code: "no_quorum", message: "No majority." } } };
  await page.route("**/release", (route) => route.fetch().then(() => route.fulfill(refusal)));
  await openRelease(page, "order-twice");

  await press(page, "Release");

  await sees(page, "dialog", "cannot be reached just now. It may have been released.");
});

test("a node that is briefly away asks for no token", async (t) => {
  const page = await openDashboard(t, (tab) =>
    tab.route("**/v1/whoami", (route) => route.abort(), { times: 1 }),
  );

  await sees(page, "#verdict", "4 groups");
});
