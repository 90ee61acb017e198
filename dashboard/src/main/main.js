import { noteReading } from "./age.js";
import { get, messageOf } from "./api.js";
import { afterEachWrite } from "./confirm.js";
import { byId, fill } from "./dom.js";
import { time } from "./format.js";
import { showGlance } from "./glance.js";
import { showGroups } from "./groups.js";
import { showNodes } from "./nodes.js";
import { poll } from "./poll.js";
import { enableProgress } from "./progress.js";
import { showRates } from "./rates.js";
import { enableRelease } from "./release.js";
import { resumedPrefixes } from "./resumed.js";
import { enableSearch } from "./search.js";
import { isSignedOut, signIn } from "./sign-in.js";
import { showStandbys } from "./standbys.js";
import { showTimeline } from "./timeline.js";
import { showVerdict, verdictOn } from "./verdict.js";
import { refreshWork } from "./work.js";
import { writeAs } from "./write-once.js";

const CLUSTER_REST_MS = 2_000;
const WORK_REST_MS = 5_000;
// A look at the queues asks every group, so with more groups it is taken less often.
const WORK_REST_PER_GROUP_MS = 40;

const bearer = await signIn();
let groupCount = 0;
let seenAtMs = Date.now();

byId("board").hidden = false;
writeAs(bearer);
enableSearch(bearer);
enableProgress(bearer);
if (bearer.may.includes("supervise")) {
  enableRelease();
}
if (bearer.may.includes("monitor")) {
  poll(refreshCluster);
} else {
  for (const panel of document.querySelectorAll(".monitor")) {
    panel.remove();
  }
  showVerdict({
    tone: "",
    headline: `A ${bearer.role}'s token does not show the nodes and groups`,
    detail: "A read-only or a supervisor's token does.",
  });
}
if (bearer.may.includes("search")) {
  showGlance([], "looking…");
  const hurry = poll(async () => {
    const beganAtMs = Date.now();
    const isRead = await refreshWork();
    const restMs = Math.max(WORK_REST_MS, groupCount * WORK_REST_PER_GROUP_MS);
    if (isRead) {
      noteReading("stranded-age", beganAtMs, restMs);
      noteReading("queues-age", beganAtMs, restMs);
    }
    return restMs;
  });
  afterEachWrite(hurry);
} else {
  byId("work").remove();
  byId("glance").remove();
}

async function refreshCluster() {
  try {
    const beganAtMs = Date.now();
    /** @type {Overview} */
    const overview = await get("v1/overview");
    showCluster(overview, await resumedPrefixes(overview));
    seenAtMs = beganAtMs;
    noteReading("cluster-age", beganAtMs, CLUSTER_REST_MS);
    byId("board").classList.remove("stale");
  } catch (error) {
    if (isSignedOut(error)) {
      location.reload();
    }
    byId("board").classList.add("stale");
    showVerdict({
      tone: "bad",
      headline: `No news from this node since ${time(seenAtMs)}`,
      detail: `${messageOf(error)} The cluster may be well: every other node serves this page too.`,
    });
  }
  return CLUSTER_REST_MS;
}

/** @param {Overview} overview @param {string[] | undefined} resumed */
function showCluster(overview, resumed) {
  groupCount = overview.groups.length;
  fill(byId("origin"), `Cluster ${overview.cluster_id}, as seen from ${overview.node}`);
  showVerdict(verdictOn(overview, resumed));
  showRates(overview);
  showNodes(overview);
  showGroups(overview.groups, overview.sites ?? []);
  showStandbys(overview.standbys ?? []);
  showTimeline(overview.events);
}
