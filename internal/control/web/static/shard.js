/** One shard: its state, its tree and the selected node. */

/** @import { NodeStatus, ShardStatus } from "./api.js" */
import { html } from "./dom.js";
import {
  classifyNode, classifyShard, describeRegionLoss, describeTolerance, formatDuration, formatIdentifier, formatMaxLag, formatSlots, formatTime, hasPrimary,
  isUnreachable,
  renderAction, renderBadge, renderDrainAction, renderWarnings,
} from "./format.js";
import { renderTree } from "./tree.js";

/** @type {(facts: Record<string, string | number | undefined>) => Element} */
const renderFacts = (facts) => html("dl", { class: "facts" }, Object.entries(facts)
  .filter(([, value]) => value !== undefined && value !== "")
  .map(([label, value]) => html("div", {}, html("dt", {}, label), html("dd", {}, value))));

/** @type {(bytes: number) => string} */
const formatSize = (bytes) => `${(bytes / 2 ** 30).toFixed(1)} GiB`;

/** @type {(shard: ShardStatus, node: NodeStatus) => Element} */
function renderNode(shard, node) {
  const qualifier = isUnreachable(node) ? "last known " : "";
  return html("div", { id: "node", class: "heading" },
    html("h3", {}, node.id),
    renderBadge(formatIdentifier(node.state), classifyNode(node)),
    renderFacts({
      host: node.host,
      address: node.address,
      [isUnreachable(node) ? "planned parent" : "parent"]: node.parent && node.parent + (node.pinned ? " (pinned)" : ""),
      [`${qualifier}applied`]: node.version && node.applied_gtid,
      lag: formatMaxLag([node], [shard]),
      disk: node.disk?.space && `${formatSize(node.disk.available_bytes)} free of ${formatSize(node.disk.total_bytes)}`,
      scrubbed: node.disk?.scrubbed_at && formatTime(node.disk.scrubbed_at),
      "election timeout": node.election_timeout_ms && formatDuration(node.election_timeout_ms),
      [`${qualifier}version`]: node.version,
      "drain unfinished": node.drain_pending,
      detail: node.detail,
    }),
    node.role === "voter" && renderAction("Make primary", "switchover", node.id),
    node.role !== "primary" && renderAction("Re-parent", "reparent", node.id),
    renderDrainAction(" host", node.host, [node]));
}

/** @type {(shard: ShardStatus, selectedID: string, hasSpares: boolean) => Element} */
export function renderShard(shard, selectedID, hasSpares) {
  const { severity, label } = classifyShard(shard);
  const tolerance = describeTolerance(shard.tolerance, "voter");
  const qualifier = hasPrimary(shard) ? "" : "last known ";
  const selected = shard.nodes.find((node) => node.id === selectedID);
  return html("section", { id: "shard" },
    html("div", { class: "heading" },
      html("h2", {}, `Shard ${shard.id}`),
      renderBadge(label, severity),
      shard.writable && renderBadge(tolerance.label, tolerance.severity),
      renderFacts({
        [`${qualifier}epoch`]: shard.epoch,
        [`${qualifier}primary`]: shard.primary || "none",
        slots: formatSlots(shard.slots),
        rule: shard.rule,
        "primary region": shard.primary_region,
        "region loss": describeRegionLoss(shard.region_loss),
        [`${qualifier}ack set`]: `${shard.ack_set?.length ?? 0} voters`,
        backup: shard.backup ? `${formatDuration(shard.backup.age_ms)} old` : "none known",
        format: shard.format_version,
        upgrade: shard.format_detail,
      }),
      renderAction("Switch over", "switchover"),
      hasSpares && renderAction("Split", "split_shard")),
    renderWarnings(shard.warnings, severity),
    html("div", { class: "tree" }, renderTree(shard, selectedID)),
    selected ? renderNode(shard, selected) : html("p", { class: "hint" }, "Lines lead from parents to children. ACK marks the ack set. Select a node to inspect or move it."));
}
