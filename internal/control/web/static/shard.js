/** One shard: its state, its tree and the selected node. */

/** @import { NodeStatus, ShardStatus } from "./api.js" */
import { html } from "./dom.js";
import { classifyNode, classifyShard, formatIdentifier, renderAction, renderBadge, renderDrainAction, renderWarnings } from "./format.js";
import { renderTree } from "./tree.js";

/** @type {(facts: Record<string, string | number | undefined>) => Element} */
const renderFacts = (facts) => html("dl", { class: "facts" }, Object.entries(facts)
  .filter(([, value]) => value !== undefined && value !== "")
  .map(([label, value]) => html("div", {}, html("dt", {}, label), html("dd", {}, value))));

/** @type {(node: NodeStatus) => Element} */
function renderNode(node) {
  return html("div", { id: "node", class: "heading" },
    html("h3", {}, node.id),
    renderBadge(formatIdentifier(node.state), classifyNode(node)),
    renderFacts({
      host: node.host,
      address: node.address,
      parent: node.parent && node.parent + (node.pinned ? " (pinned)" : ""),
      applied: node.applied_gtid,
      version: node.version,
      detail: node.detail,
    }),
    node.role === "voter" && renderAction("Make primary", "switchover", node.id),
    node.role !== "primary" && renderAction("Re-parent", "reparent", node.id),
    renderDrainAction(" host", node.host, [node]));
}

/** @type {(shard: ShardStatus, selectedID: string) => Element} */
export function renderShard(shard, selectedID) {
  const { severity, label } = classifyShard(shard);
  const selected = shard.nodes.find((node) => node.id === selectedID);
  return html("section", { id: "shard" },
    html("div", { class: "heading" },
      html("h2", {}, `Shard ${shard.id}`),
      renderBadge(label, severity),
      shard.paused && renderBadge("automation paused", "warning"),
      renderFacts({ epoch: shard.epoch, primary: shard.primary || "none", rule: shard.rule, "ack set": `${shard.ack_set?.length ?? 0} voters` }),
      renderFacts({ format: shard.format_version, upgrade: shard.format_detail }),
      renderAction("Switch over", "switchover")),
    html("div", { class: "tree" }, renderTree(shard, selectedID)),
    selected ? renderNode(selected) : html("p", { class: "hint" }, "Lines lead from parents to children. ACK marks the ack set. Select a node to inspect or move it."),
    renderWarnings(shard.warnings));
}
