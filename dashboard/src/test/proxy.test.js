// The page behind a real nginx, and behind whatever else may answer in a node's place.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { find, launch, openTab, sees } from "./browser.js";
import { Cluster } from "./cluster.js";
import { openRelease, press } from "./supervising.js";

const browser = await launch();
const cluster = new Cluster(1, "--groups", "1", "--secure");
const origin = `http://127.0.0.1:${Number(new URL(cluster.url(1)).port) + 5}/`;
const nginx = startNginx();

before(async () => {
  await cluster.mend();
  while (nginx.exitCode === null && !(await fetch(origin).catch(() => false))) {
    await setTimeout(100);
  }
});
after(async () => {
  if (nginx.kill()) {
    await once(nginx, "exit");
  }
  await Promise.all([browser.close(), cluster.close()]);
});

/** Sets it up as the manual says. */
function startNginx() {
  const manual = readFileSync(join(import.meta.dirname, "../../../docs/proxy.md"), "utf8");
  const [plain = "", forTls] = manual.match(/(?<=```nginx\n)[^`]+/g) ?? [];
  const stores = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const ownFiles = `access_log off; ${stores.map((it) => `${it}_temp_path ${it};`).join(" ")}`;
  const http = plain
    .slice(0, plain.indexOf("stream {\n"))
    .replace("http {", `http { ${ownFiles}`)
    .replace("listen 127.0.0.1:8080;", `listen ${new URL(origin).host}; ${forTls}`)
    .replace("site/ca.pem", "ca.pem")
    .replace("127.0.0.1:7400", new URL(cluster.url(1)).host)
    .replaceAll("http://", "https://");
  const file = join(cluster.directory, "nginx.conf");
  writeFileSync(file, `daemon off; master_process off; pid nginx.pid; events {} ${http}`);
  return spawn("nginx", ["-p", cluster.directory, "-c", file, "-e", "nginx.log"]);
}

/** @param {import("node:test").TestContext} t */
async function signIn(t) {
  const page = await openTab(t, browser, origin);
  await page.goto(`${origin}viewq/`);
  await page.getByLabel("Token").fill(cluster.token("supervisor"));
  await page.keyboard.press("Enter");
  await sees(page, "#verdict", "1 of 1 node ready");
  return page;
}

test("under a proxy's prefix, a supervisor outlasts its 502 and releases a task", async (t) => {
  cluster.strand("proxied", "order-1");
  const page = await signIn(t);

  await cluster.kill(1);
  await sees(page, "#verdict", /No news from this node.*502/);
  await cluster.mend();
  await openRelease(page, "order-1");
  await press(page, "Release");

  await sees(page, "#notices", "was released");
  assert.equal(cluster.run("task", "proxied", "order-1").state, "ready");
});

test("under a proxy's prefix, names with a slash are found and released", async (t) => {
  cluster.strand("dock/1", "PO/2027/0042", "robot-12/arm", "A/17");
  const page = await signIn(t);

  await find(page, "PO/2027/0042", "dock/1");
  await sees(page, "#found tr", "robot-12/arm");
  await openRelease(page, "PO/2027/0042");
  await press(page, "Release");

  await sees(page, "#notices", "was released");
});

const PAGE = { contentType: "text/html", body: "<h1>Guest Wi-Fi</h1>" };
const GATEWAY = { json: { error: { code: "bad_gateway", message: "Upstream reset." } } };

test("no answer of a proxy signs the user out", async (t) => {
  const page = await signIn(t);

  for (const status of [200, 401, 403, 404, 408]) {
    await page.route("**/v1/whoami", (route) => route.fulfill({ status, ...PAGE }), { times: 1 });
    await page.reload();
    await page.locator("#board:visible, #sign-in:visible").waitFor();
    assert.equal(await page.locator("#sign-in").isVisible(), false, `after ${status}`);
  }
});

for (const [zone, answer] of Object.entries({
  gateway: { status: 502, ...GATEWAY },
  portal: { status: 200, ...PAGE },
})) {
  test(`a ${zone}'s answer does not say whether a release happened`, async (t) => {
    cluster.strand(zone, `${zone}-1`);
    const page = await signIn(t);
    await page.route("**/release", (route) => route.fetch().then(() => route.fulfill(answer)), {
      times: 1,
    });
    await openRelease(page, `${zone}-1`);

    await press(page, "Release");

    await sees(page, "dialog", "It may have been released");
    await press(page, "Try again");
    await sees(page, "#notices", "was released");
  });
}
