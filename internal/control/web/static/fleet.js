/** The fleet overview: totals, one tile per shard, and the zones. */

/** @import { NodeStatus, ShardStatus } from "./api.js" */
import { html } from "./dom.js";
import { classifyNode, classifyShard, findMaxLag, formatDuration, groupByZone, renderAction, renderBadge, renderDrainAction } from "./format.js";

/** @type {(nodes: NodeStatus[]) => number} */
const countCurrent = (nodes) => nodes.filter((node) => classifyNode(node) === "good").length;

/** @type {(label: string, count: number, total: number, shortfallSeverity: string) => Element} */
const renderRatio = (label, count, total, shortfallSeverity) =>
  html("div", { class: count < total && shortfallSeverity }, html("dt", {}, label), html("dd", {}, count, html("small", {}, ` / ${total}`)));

/** @type {(shards: ShardStatus[], selectedShard: number) => Element} */
export function renderFleet(shards, selectedShard) {
  const nodes = shards.flatMap((shard) => shard.nodes);
  return html("section", { id: "fleet" },
    html("div", { class: "heading" }, html("h2", {}, "Fleet"), renderAction("Rebalance", "rebalance")),
    html("dl", { class: "totals" },
      renderRatio("Shards writable", shards.filter((shard) => shard.writable).length, shards.length, "bad"),
      renderRatio("Shards healthy", shards.filter((shard) => shard.healthy).length, shards.length, "warning"),
      renderRatio("Nodes current", countCurrent(nodes), nodes.length, "warning"),
      html("div", {}, html("dt", {}, "Largest lag"), html("dd", {}, formatDuration(findMaxLag(nodes))))),
    html("nav", { class: "shards", "aria-label": "Shards" }, shards.map((shard) => {
      const { severity, label } = classifyShard(shard);
      const description = `Shard ${shard.id}: ${label}, primary ${shard.primary || "none"}, lag ${formatDuration(findMaxLag(shard.nodes))}`;
      return html("a", {
        href: `#shard=${shard.id}`, class: severity, title: description, "aria-label": description, "aria-current": shard.id === selectedShard,
      }, shard.id);
    })));
}

/** @type {(shards: ShardStatus[]) => Element} */
export function renderZones(shards) {
  const rows = groupByZone(shards.flatMap((shard) => shard.nodes)).map((nodes) => {
    const drainedCount = nodes.filter((node) => node.drained).length;
    const currentCount = countCurrent(nodes);
    return html("tr", {},
      html("th", { scope: "row" }, nodes[0].zone, " ", drainedCount > 0 && renderBadge(`${drainedCount} drained`)),
      html("td", {}, nodes[0].region),
      html("td", { class: "number" }, nodes.filter((node) => node.role === "primary").length),
      html("td", { class: `number ${currentCount < nodes.length ? "warning" : ""}` }, `${currentCount} / ${nodes.length}`),
      html("td", { class: "number" }, formatDuration(findMaxLag(nodes))),
      html("td", { class: "number" }, renderDrainAction("", nodes[0].zone, nodes)));
  });
  const headings = ["Zone", "Region", "Primaries", "Current", "Lag", ""];
  return html("section", { id: "zones" }, html("table", {},
    html("thead", {}, html("tr", {}, headings.map((heading, index) => html("th", { class: index > 1 && "number" }, heading)))),
    html("tbody", {}, rows)));
}
