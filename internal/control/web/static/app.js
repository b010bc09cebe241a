/** Polls the controller and renders the page. */

/** @import { Identity, NodeStatus, Operation, ShardStatus, Status } from "./api.js" */
/** @import { Proposal } from "./operation.js" */
import { describeError, getIdentity, getStatus, listOperations, ResponseError } from "./api.js";
import { listUnhealthy, renderAttention } from "./attention.js";
import { findElement, html, patchChildren } from "./dom.js";
import { EventLog } from "./eventlog.js";
import { renderFleet, renderHosts, renderZones } from "./fleet.js";
import { renderSpares } from "./spares.js";
import { formatTime, groupByZone, renderWarnings } from "./format.js";
import { readParameters, replaceParameter } from "./fragment.js";
import { followOperation, openOperation } from "./operation.js";
import { renderSession, showSignIn } from "./session.js";
import { renderShard } from "./shard.js";
import { gapKinds, maxEventLimit, renderEvents, renderTimeline } from "./timeline.js";

const refreshIntervalMs = 1000;
/** Older data is marked as outdated, even while its refresh is still in flight. */
const maxSnapshotAgeMs = 3500;
const firstEventLimit = 25;
const page = findElement("#page", HTMLElement);

/**
 * The last answer of the controller. It stays on screen, dimmed, once it is outdated.
 * @type {{identity: Identity, status: Status, time: number} | undefined}
 */
let snapshot;
let refreshError = "";
/** Aborted when the page enters the back-forward cache, and replaced when it is restored. */
let pageVisit = new AbortController();
/** @type {Operation[]} */
let operations = [];
let areOperationsCurrent = false;
const primaryChanges = new EventLog(["failover", "switchover", ...gapKinds].map((kind) => ["kind", kind]), 500);
/** @type {Map<number, EventLog>} */
const eventLogs = new Map();

/** @param {number} shardID */
function getEventLog(shardID) {
  const log = eventLogs.get(shardID) ?? new EventLog([["shard", String(shardID)]], firstEventLimit);
  eventLogs.set(shardID, log);
  return log;
}

/** Returns the shard in the URL. Without one it selects the worst, once, so that the selection never changes by itself. */
function selectShard() {
  const shards = snapshot?.status.shards ?? [];
  const selectedID = readParameters().get("shard");
  const shard = shards.find(({ id }) => String(id) === selectedID) ?? (selectedID === null ? listUnhealthy(shards).at(0) : undefined) ?? shards.at(0);
  if (shard && selectedID === null) replaceParameter("shard", String(shard.id));
  return shard;
}

function renderPage() {
  const shard = selectShard();
  const sections = [];
  if (snapshot && shard) {
    const { status } = snapshot;
    const shards = status.shards ?? [];
    const selectedID = readParameters().get("shard");
    if (selectedID !== String(shard.id)) sections.push(renderWarnings([`The cluster has no shard ${selectedID}. This page shows shard ${shard.id}.`]));
    sections.push(renderAttention(shards, operations, areOperationsCurrent && status.store.reachable),
      html("div", { class: "columns" }, renderFleet(status, shard.id), renderZones(shards), renderTimeline(primaryChanges, status.store.reachable)),
      renderShard(shard, readParameters().get("node") ?? "", Boolean(status.spares)),
      html("div", { class: "columns" }, renderHosts(shards), renderEvents(shard.id, getEventLog(shard.id), status.store.reachable)),
      renderSpares(status));
  }
  const error = refreshError || (snapshot && Date.now() - snapshot.time >= maxSnapshotAgeMs ? "the controller has not answered yet" : "");
  const staleness = snapshot ? ` The data below is from ${formatTime(snapshot.time)}.` : "";
  const notice = `Cannot refresh: ${error}.${staleness} Open another controller's page, or run \`cascade status\`.`;
  patchChildren(page, [error ? renderWarnings([notice], "bad") : renderWarnings(snapshot?.status.warnings), ...sections]);
  page.classList.toggle("stale", error !== "");
  if (!snapshot) return;
  document.body.classList.toggle("operator", snapshot.identity.operator);
  renderSession(snapshot.identity, snapshot.status);
}

async function refreshSnapshot() {
  const { signal } = pageVisit;
  try {
    const [identity, status] = await Promise.all([snapshot?.identity ?? getIdentity(), getStatus()]);
    if (signal.aborted) return;
    const operationID = readParameters().get("operation");
    if (!snapshot && operationID) followOperation(operationID);
    snapshot = { identity, status, time: Date.now() };
    refreshError = "";
  } catch (error) {
    refreshError = describeError(error);
    if (error instanceof ResponseError && error.status === 401) showSignIn(refreshError);
  }
}

/** Reads what only the store holds. It is apart from the status, which must not wait for the store. */
async function refreshHistory() {
  const shard = selectShard();
  if (!shard || !snapshot?.status.store.reachable) return;
  const [running] = await Promise.all([listOperations().catch(() => undefined), primaryChanges.refreshEvents(), getEventLog(shard.id).refreshEvents()]);
  [operations, areOperationsCurrent] = [running ?? operations, running !== undefined];
}

/** @param {() => Promise<void>} refresh */
async function pollUntilSignedOut(refresh) {
  while (page.isConnected) {
    if (!document.hidden) await refresh().then(renderPage);
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  }
}

/** @type {(shard: ShardStatus, action: string, target: string) => Proposal} */
function buildProposal(shard, action, target) {
  const listOptions = (/** @type {(node: NodeStatus) => boolean} */ isOption) =>
    groupByZone(shard.nodes).flat().filter(isOption).map((node) => [node.id, `${node.id} (${node.role}, ${node.zone})`]);
  switch (action) {
    case "reparent":
      return {
        title: `Re-parent ${target}`,
        request: { kind: action, nodes: [target] },
        choice: {
          label: "New parent",
          options: [["auto", "Let the planner choose"], ["primary", "Whichever node is the primary"], ...listOptions((node) => node.id !== target)],
        },
      };
    case "switchover":
      return {
        title: `Switch over shard ${shard.id}`,
        request: { kind: action, shard: shard.id, to: target },
        choice: { label: "New primary", options: [["", "The best voter"], ...listOptions((node) => node.role === "voter")] },
      };
    case "split_shard":
      return { title: `Split shard ${shard.id}`, request: { kind: action, shard: shard.id } };
    default:
      return { title: `${action[0].toUpperCase()}${action.slice(1)} ${target || "the fleet"}`, request: { kind: action, target } };
  }
}

page.addEventListener("click", ({ target }) => {
  const shard = selectShard();
  if (!shard || !(target instanceof HTMLButtonElement)) return;
  if (target.dataset.action) {
    openOperation(buildProposal(shard, target.dataset.action, target.dataset.target ?? ""));
  } else if (target.dataset.operation) {
    followOperation(target.dataset.operation);
  } else if (target.id === "older-events") {
    const log = getEventLog(shard.id);
    log.limit = Math.min(4 * log.limit, maxEventLimit);
    void log.refreshEvents().then(renderPage);
  }
});
// A link selects a shard or a node, whose details may be outside the viewport.
page.addEventListener("click", (event) => {
  const fragment = event.target instanceof Element && event.target.closest("a")?.getAttribute("href");
  if (!fragment || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  location.hash = fragment;
  renderPage();
  document.querySelector(readParameters().has("node") ? "#node" : "#shard")?.scrollIntoView({ block: "nearest" });
});
addEventListener("hashchange", renderPage);
// The back-forward cache must keep no data, because the session may end or change before the page is restored.
addEventListener("pagehide", () => {
  pageVisit.abort();
  [snapshot, refreshError] = [undefined, "the controller has not answered yet"];
  document.querySelector("dialog")?.close();
  renderPage();
});
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  pageVisit = new AbortController();
  void refreshSnapshot().then(renderPage);
});
document.addEventListener("visibilitychange", renderPage);
setInterval(() => {
  if (snapshot && Date.now() - snapshot.time >= maxSnapshotAgeMs && !page.classList.contains("stale")) renderPage();
}, refreshIntervalMs / 4);

await refreshSnapshot().then(renderPage);
if (readParameters().has("node")) document.querySelector("#node")?.scrollIntoView({ block: "nearest" });
await Promise.all([pollUntilSignedOut(refreshSnapshot), pollUntilSignedOut(refreshHistory)]);
