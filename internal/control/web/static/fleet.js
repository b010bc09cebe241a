/** The fleet overview: totals, one tile per shard, the zones and the hosts. */

/** @import { NodeStatus, ShardStatus, Status } from "./api.js" */
import { html, keepOrderWhileInUse } from "./dom.js";
import {
  classifyShard, compareNames, describeRegionLoss, describeTolerance, formatMaxLag, groupByZone, hasPrimary, isUnreachable, isVoter, renderAction, renderBadge,
  renderDrainAction,
} from "./format.js";

/** @type {(nodes: NodeStatus[]) => number} */
const countCurrent = (nodes) => nodes.filter((node) => node.health === "current").length;

/** @type {(label: string, count: number, total: number, shortfallSeverity: string, unknownCount: number) => Element} */
const renderRatio = (label, count, total, shortfallSeverity, unknownCount) =>
  html("div", { class: count + unknownCount < total ? shortfallSeverity : unknownCount > 0 && "warning" },
    html("dt", {}, label),
    unknownCount === total
      ? html("dd", {}, "unknown")
      : html("dd", {}, count, html("small", {}, ` / ${total}`, unknownCount > 0 && `, ${unknownCount} unknown`)));

/** @type {(shards: ShardStatus[]) => Element} */
function renderWeakest(shards) {
  if (shards.some((shard) => !shard.writable && !shard.unknown)) return renderBadge("not writable", "bad");
  if (shards.some((shard) => shard.unknown || shard.tolerance.unknown)) return renderBadge("unknown", "warning");
  const { label, severity } = describeTolerance({
    node_count: Math.min(...shards.map(({ tolerance }) => tolerance.node_count)), zone: shards.every(({ tolerance }) => tolerance.zone),
  }, "voter");
  return renderBadge(label, severity);
}

/**
 * Describes the shard that the loss of a region would harm most.
 * @type {(shards: ShardStatus[]) => Element}
 */
function renderRegionLoss(shards) {
  const rank = (/** @type {ShardStatus} */ { region_loss: loss }) =>
    (loss ? ["nothing", "recent", "everything"].indexOf(loss.loses) + Number(!loss.survives) : Infinity);
  const [worst] = shards.toSorted((left, right) => rank(right) - rank(left) || (right.region_loss?.loss_ms ?? 0) - (left.region_loss?.loss_ms ?? 0));
  return renderBadge(describeRegionLoss(worst?.region_loss), worst?.region_loss?.survives ? "good" : undefined);
}

/** @type {(status: Status, shards: ShardStatus[]) => Element} */
function renderTolerances({ store, controller, controllers }, shards) {
  let storeBadge = store.reachable ? renderBadge("available, external", "good") : renderBadge(`unavailable from ${controller}`, "bad");
  if (store.reachable && store.tolerance) {
    const { label, severity } = describeTolerance(store.tolerance, "controller");
    storeBadge = renderBadge(label, severity);
  }
  return html("dl", { class: "tolerances" },
    html("dt", {}, "Weakest shard"),
    html("dd", { id: "weakest" }, renderWeakest(shards)),
    html("dt", {}, "Region loss"),
    html("dd", { id: "region-loss" }, renderRegionLoss(shards)),
    html("dt", {}, "Store"),
    html("dd", { id: "store" }, storeBadge),
    html("dt", {}, "Controllers"),
    html("dd", { id: "controllers" }, controllers.map(({ id, error }) => (error ? renderBadge(`${id} not ready`, "bad") : renderBadge(id, "good")))));
}

/** @type {(status: Status, selectedShard: number) => Element} */
export function renderFleet(status, selectedShard) {
  const shards = status.shards ?? [];
  const nodes = shards.flatMap((shard) => shard.nodes);
  const unknownShards = shards.filter((shard) => shard.unknown);
  return html("section", { id: "fleet" },
    html("div", { class: "heading" }, html("h2", {}, "Fleet"), renderAction("Rebalance", "rebalance")),
    html("dl", { class: "totals" },
      renderRatio("Shards writable", shards.filter((shard) => shard.writable).length, shards.length, "bad", unknownShards.length),
      renderRatio("Healthy", shards.filter((shard) => shard.healthy).length, shards.length, "warning", unknownShards.length),
      renderRatio("Nodes current", countCurrent(nodes), nodes.length, "warning", unknownShards.flatMap((shard) => shard.nodes).filter(isUnreachable).length),
      html("div", {}, html("dt", {}, "Largest lag"), html("dd", {}, formatMaxLag(nodes, shards)))),
    renderTolerances(status, shards),
    html("nav", { class: "shards", "aria-label": "Shards" }, shards.map((shard) => {
      const { severity, label } = classifyShard(shard);
      const description = `Shard ${shard.id}: ${label}, ${hasPrimary(shard) ? "" : "last known "}primary ${shard.primary || "none"}, ` +
        `lag ${formatMaxLag(shard.nodes, [shard])}`;
      return html("a", {
        href: `#shard=${shard.id}`, class: severity, title: description, "aria-label": description, "aria-current": shard.id === selectedShard,
      }, shard.id);
    })));
}

/**
 * Says "drained" only of a group that can be switched off.
 * @type {(nodes: NodeStatus[]) => Element | false}
 */
function renderDrainState(nodes) {
  const drainedCount = nodes.filter((node) => node.drained).length;
  const pending = nodes.find((node) => node.drain_pending)?.drain_pending;
  if (pending) return html("span", { class: "badge warning", title: pending }, "drain unfinished");
  if (drainedCount === nodes.length) return renderBadge("drained");
  return drainedCount > 0 && renderBadge(`${nodes.length - drainedCount} of ${nodes.length} in service`, "warning");
}

/**
 * Returns a table with a row for each group of nodes.
 * @type {(key: "zone" | "host", parentKey: "region" | "zone", groups: NodeStatus[][], shards: ShardStatus[]) => Element}
 */
function renderGroups(key, parentKey, groups, shards) {
  const nodesOfUnknownShards = new Set(shards.filter((shard) => shard.unknown).flatMap((shard) => shard.nodes));
  const rows = groups.map((nodes) => {
    const name = nodes[0][key];
    const uncertain = nodes.filter((node) => nodesOfUnknownShards.has(node));
    const currentCount = countCurrent(nodes);
    const space = ["full", "low"].find((state) => nodes.some((node) => node.disk?.space === state));
    return html("tr", { "data-name": name },
      html("th", { scope: "row" }, name, " ",
        renderDrainState(nodes),
        space && renderBadge(`disk ${space}`, space === "full" ? "bad" : "warning")),
      html("td", {}, nodes[0][parentKey]),
      html("td", { class: "number" }, uncertain.some(isVoter) ? "unknown" : nodes.filter((node) => node.role === "primary").length),
      html("td", { class: `number ${currentCount === 0 ? "bad" : currentCount < nodes.length ? "warning" : ""}` },
        uncertain.some(isUnreachable) ? "unknown" : `${currentCount} / ${nodes.length}`),
      html("td", { class: "number" }, formatMaxLag(nodes, shards)),
      html("td", { class: "number" }, renderDrainAction("", name, nodes)));
  });
  const headings = [key, parentKey, "primaries", "current", "lag", ""];
  return html("table", {},
    html("thead", {}, html("tr", {}, headings.map((heading, index) => html("th", { class: index > 1 && "number" }, heading)))),
    html("tbody", {}, keepOrderWhileInUse(`#${key}s`, rows)));
}

/** @type {(shards: ShardStatus[]) => Element} */
export const renderZones = (shards) =>
  html("section", { id: "zones" }, renderGroups("zone", "region", groupByZone(shards.flatMap((shard) => shard.nodes)), shards));

/**
 * Lists the hosts, first those that are drained or not current.
 * @type {(shards: ShardStatus[]) => Element}
 */
export function renderHosts(shards) {
  const isNormal = (/** @type {NodeStatus[]} */ nodes) => nodes.every((node) => node.health === "current" && !node.drained && node.disk?.space !== "low");
  const hosts = [...Map.groupBy(shards.flatMap((shard) => shard.nodes), (node) => node.host).values()]
    .sort((left, right) => Number(isNormal(left)) - Number(isNormal(right)) || compareNames(left[0].host, right[0].host));
  return html("section", { id: "hosts" }, html("h2", {}, `${hosts.length} hosts`),
    html("div", { class: "scrolling", tabindex: 0 }, renderGroups("host", "zone", hosts, shards)));
}
