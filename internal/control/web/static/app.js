/** Polls the controller and renders the page. The URL fragment holds the selected shard and node. */

/** @import { AuditEvent, Identity, NodeStatus, ShardStatus, Status } from "./api.js" */
/** @import { Proposal } from "./operation.js" */
import { describeError, getIdentity, getStatus, listEvents } from "./api.js";
import { findElement, html, patchChildren } from "./dom.js";
import { renderFleet, renderZones } from "./fleet.js";
import { formatTime, groupByZone, renderWarnings } from "./format.js";
import { openOperation } from "./operation.js";
import { renderShard } from "./shard.js";
import { renderEvents, renderTimeline } from "./timeline.js";

const refreshIntervalMs = 1000;
const page = findElement("#page", HTMLElement);
const session = findElement("#session", HTMLElement);

/**
 * The last complete answer of the controller. It stays on screen, dimmed, while refreshes fail.
 * @type {{identity: Identity, status: Status, changes: AuditEvent[], events: AuditEvent[], eventsShard: number, time: number} | undefined}
 */
let snapshot;
let refreshError = "";

function readSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const shards = snapshot?.status.shards ?? [];
  const shard = shards.find(({ id }) => String(id) === parameters.get("shard")) ?? shards.at(0);
  return { shards, shard, nodeID: parameters.get("node") ?? "" };
}

function renderPage() {
  const { shards, shard, nodeID } = readSelection();
  const sections = [];
  if (snapshot && shard) {
    sections.push(renderFleet(shards, shard.id), renderZones(shards), renderTimeline(snapshot.changes),
      renderShard(shard, nodeID), renderEvents(shard.id, snapshot.eventsShard === shard.id ? snapshot.events : []));
  } else if (snapshot) {
    sections.push(html("section", {}, "This cluster has no shards yet. Run ", html("code", {}, "cascade bootstrap"), " to create them."));
  }
  const staleness = snapshot ? ` The data below is from ${formatTime(snapshot.time)}.` : "";
  patchChildren(page, [
    refreshError ? renderWarnings([`Cannot refresh: ${refreshError}.${staleness}`], "bad") : renderWarnings(snapshot?.status.warnings),
    ...sections,
  ]);
  page.classList.toggle("stale", refreshError !== "");
  if (!snapshot) return;
  const { identity, status } = snapshot;
  page.classList.toggle("operator", identity.operator);
  patchChildren(session, [
    html("span", {}, status.cluster_id),
    html("span", {}, `controller ${status.controller} · ${identity.name} (${identity.operator ? "operator" : "viewer"})`),
  ]);
}

async function refreshSnapshot() {
  const eventsShard = readSelection().shard?.id ?? 0;
  try {
    const [identity, status, changes, events] = await Promise.all([
      snapshot?.identity ?? getIdentity(),
      getStatus(),
      // The audit log is in the store. Status must still show while that is down.
      listEvents([["kind", "failover"], ["kind", "switchover"], ["limit", "200"]]).catch(() => snapshot?.changes ?? []),
      listEvents({ shard: String(eventsShard), limit: "25" }).catch(() => []),
    ]);
    snapshot = { identity, status, changes, events, eventsShard, time: Date.now() };
    refreshError = "";
  } catch (error) {
    refreshError = describeError(error);
  }
  renderPage();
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
    default:
      return { title: `${action[0].toUpperCase()}${action.slice(1)} ${target || "the fleet"}`, request: { kind: action, target } };
  }
}

page.addEventListener("click", ({ target }) => {
  const { shard } = readSelection();
  if (shard && target instanceof HTMLButtonElement && target.dataset.action) {
    openOperation(buildProposal(shard, target.dataset.action, target.dataset.target ?? ""));
  }
});
addEventListener("hashchange", renderPage);

for (;;) {
  if (!document.hidden || !snapshot) await refreshSnapshot();
  await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
}
