import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { find, launch, openTab, photograph, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { pressSteady } from "./supervising.js";

const browser = await launch();
const cluster = new Cluster(3, "--groups", "4", "--secure");
after(() => Promise.all([browser.close(), cluster.close()]));
before(async () => {
  await cluster.mend();
  for (const zone of ["wh07-dock", "wh08-dock"]) {
    cluster.run("configure", zone, "pick", "--max-attempts", "1", "--on-overdue", "requeue");
    cluster.run("enqueue", zone, "pick", "{}", "--id", "order-1");
    cluster.run("claim", zone, "pick", "--lease", "1ms");
  }
});

/** @param {import("node:test").TestContext} t @param {string} token */
async function signIn(t, token) {
  const page = await openTab(t, browser, cluster.url(2));
  /** @type {string[]} */
  const urls = [];
  page.on("request", (request) => urls.push(request.url()));
  t.after(() => assert.ok(urls.every((url) => !url.includes(token.trim().slice(-20)))));
  await page.goto(cluster.url(2));
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  return page;
}

test("a bad token shows nothing but why", async (t) => {
  const page = await signIn(t, "not a tökén");

  await sees(page, "#sign-in-problem", "The token is damaged");
  await photograph(page, "sign-in");
  assert.equal(await page.locator("#board").isVisible(), false);
});

test("a read-only token sees every node and zone, and no Release", async (t) => {
  const page = await signIn(t, cluster.token("read-only"));

  await sees(page, "#verdict", "3 of 3 nodes ready");
  await sees(page, "#stranded tr", "wh07-dock");
  await sees(page, "#stranded tr", "wh08-dock");
  await page.locator("#queues").getByRole("link").first().click();
  await sees(page, "#progress", "1 dead");
  assert.equal(await page.getByRole("button", { name: /Release|Recall|Redrive/ }).count(), 0);

  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
});

test("a device's token can only look tasks up", async (t) => {
  const token = cluster.token("device");
  const page = await signIn(t, token);

  await sees(page, "#verdict", "does not show the nodes and groups");
  await find(page, "order-1", "wh08-dock");
  await sees(page, "#found tr", "order-1");
  await find(page, " order-1 ", "wh07-dock ");
  await sees(page, "#found tr", "wh07-dock");
  assert.doesNotMatch(await page.locator("#found").innerText(), /Incomplete/);
  await sees(page, "#found", "may not look up other workers");
  await find(page, "robot-12", "wh08-dock");
  await sees(
    page,
    "#found",
    /No task or held lock has exactly this name.*may not look up other workers/,
  );
  await find(page, "dana", "wh08-dock");
  await sees(page, "#found", "Found nothing by exactly this name");
  await find(page, "..", "wh08-dock");
  await sees(page, "#found", "Use the command line");
  const headers = { Authorization: `Bearer ${token.trim()}` };
  for (const path of ["v1/overview", "v1/node/report"]) {
    assert.equal((await page.request.get(cluster.url(2) + path, { headers })).status(), 403);
    assert.equal((await page.request.get(cluster.url(2) + path)).status(), 401);
  }
});

test("a supervisor sees and releases the tasks of its own zones only", async (t) => {
  const page = await signIn(t, cluster.token("supervisor", "--zones", "wh07-"));

  await sees(page, "#stranded tr", "deadwh07-dock");
  await photograph(page, "supervisor");
  assert.doesNotMatch(await page.locator("body").innerText(), /wh08/);
  await find(page, "order-1", "wh08-dock");
  await sees(page, "#found", "only for zones whose names begin with 'wh07-'");

  await find(page, "pallet-0");
  await sees(
    page,
    "#found",
    'Nothing is held or dead under this name in the zones that begin with "wh07-"',
  );

  await pressSteady(page.getByRole("button", { name: "Release" }), "click");
  await page.locator("dialog").getByRole("button", { name: "Release" }).click();
  await sees(page, "#stranded", "No task is overdue or dead");
  assert.equal(cluster.run("task", "wh07-dock", "order-1").state, "ready");
});

test("a token that expires leads back to the sign-in", async (t) => {
  const page = await signIn(t, cluster.token("read-only", "--expires", "8s"));

  await sees(page, "#sign-in-problem", "The token expired");
});

test("what a device's token may not look up hides no outage", async (t) => {
  const page = await signIn(t, cluster.token("device"));
  await sees(page, "#verdict", "does not show the nodes and groups");
  await page.route("**/locks/*", (route) => route.abort());

  await find(page, "pallet-7", "wh08-dock");

  await sees(page, "#found", "Not known. The node does not answer.");
});
