/**
 * Draws a shard's replication tree. Each zone is a column and each role a band
 * of rows. An edge runs only through the gutter at the left of a column and the
 * gap above a band, so it never crosses a node.
 */

/** @import { NodeStatus, ShardStatus } from "./api.js" */
import { svg } from "./dom.js";
import { classifyNode, formatDuration, formatIdentifier, groupByZone } from "./format.js";

const roles = ["primary", "voter", "relay", "reader"];
const card = { width: 146, height: 40, rowPitch: 46, maxLabelLength: 15 };
const column = { gutterWidth: 26, width: 180, pitch: 184, regionGap: 14, headerHeight: 50 };
const trackPitch = 5;
const gutterTrackCount = 4;
const edgeColorCount = 6;

/** @typedef {{node: NodeStatus, columnX: number, y: number, bandY: number}} Placement */

/** @type {(zones: NodeStatus[][]) => number[]} */
function placeColumns(zones) {
  let x = -column.pitch;
  return zones.map(([node], index) => (x += column.pitch + (index > 0 && zones[index - 1][0].region !== node.region ? column.regionGap : 0)));
}

/**
 * Returns the distinct parents of one role's nodes in other zones. Each needs a routing track above that band.
 * @type {(nodes: NodeStatus[], role: string) => string[]}
 */
function listRemoteParents(nodes, role) {
  const zonesByID = new Map(nodes.map((node) => [node.id, node.zone]));
  const children = nodes.filter((node) => node.role === role && node.parent && zonesByID.get(node.parent) !== node.zone);
  return [...new Set(children.map((node) => node.parent))].sort();
}

/** @type {(zones: NodeStatus[][], columnXs: number[]) => {placements: Map<string, Placement>, height: number}} */
function placeNodes(zones, columnXs) {
  const placements = new Map();
  let height = column.headerHeight;
  for (const role of roles) {
    const bandY = height + trackPitch * (listRemoteParents(zones.flat(), role).length + 1);
    zones.forEach((nodes, zoneIndex) => nodes.filter((node) => node.role === role).forEach((node, rowIndex) => {
      const y = bandY + rowIndex * card.rowPitch;
      placements.set(node.id, { node, columnX: columnXs[zoneIndex], y, bandY });
      height = Math.max(height, y + card.rowPitch);
    }));
  }
  return { placements, height: height + 4 };
}

/** @type {(shard: ShardStatus, placements: Map<string, Placement>, selectedID: string) => Element[]} */
function renderEdges(shard, placements, selectedID) {
  const parentIDs = [...placements.keys()].filter((id) => shard.nodes.some((node) => node.parent === id));
  return [...placements.values()].flatMap((child) => {
    const parent = placements.get(child.node.parent);
    if (!parent) return [];
    const parentIndex = parentIDs.indexOf(parent.node.id);
    const gutterOffset = 5 + trackPitch * (parentIndex % gutterTrackCount);
    let path = `M${parent.columnX + column.gutterWidth},${parent.y + card.height * 0.7} H${parent.columnX + gutterOffset}`;
    if (parent.columnX !== child.columnX) {
      const trackIndex = listRemoteParents(shard.nodes, child.node.role).indexOf(parent.node.id);
      path += ` V${child.bandY - trackPitch * (trackIndex + 1.5)} H${child.columnX + gutterOffset}`;
    }
    path += ` V${child.y + card.height * 0.35} H${child.columnX + column.gutterWidth}`;
    const classes = ["edge", `color-${parentIndex % edgeColorCount}`];
    if (child.node.state === "unreachable") classes.push("broken");
    if (selectedID === child.node.id || selectedID === parent.node.id) classes.push("selected");
    return svg("path", { d: path, class: classes.join(" "), "data-child": child.node.id, "data-parent": parent.node.id });
  });
}

/** @type {(text: string, maxLength: number) => string} */
const truncateStart = (text, maxLength) => (text.length > maxLength ? `…${text.slice(1 - maxLength)}` : text);

/** @type {(shard: ShardStatus, placement: Placement, selectedID: string) => Element} */
function renderCard(shard, { node, columnX, y }, selectedID) {
  const severity = classifyNode(node);
  const isInAckSet = shard.ack_set?.includes(node.id) ?? false;
  let summary = node.state === "streaming" ? (node.drain_pending ? "draining" : node.drained ? "drained" : node.role) : formatIdentifier(node.state);
  if (node.state === "leading") summary = "primary";
  else if (node.health !== "failed") summary += ` · ${formatDuration(node.lag_ms)}`;
  return svg("a", {
    href: `#${new URLSearchParams({ shard: String(shard.id), node: node.id })}`,
    class: `node ${node.role} ${severity} ${node.drained ? "drained" : ""}`,
    transform: `translate(${columnX + column.gutterWidth},${y})`,
    "data-node": node.id,
    "data-name": node.id,
    "aria-current": node.id === selectedID,
  },
  svg("title", {}, `${node.id}: ${node.role} on ${node.host}, ${formatIdentifier(node.state)}`),
  svg("rect", { width: card.width, height: card.height, rx: 6 }),
  svg("circle", { cx: 13, cy: 13.5, r: 3.5 }),
  svg("text", { x: 23, y: 17, class: "name" }, truncateStart(node.id, card.maxLabelLength)),
  svg("text", { x: 23, y: 32, class: "summary" }, summary),
  isInAckSet && svg("text", { x: card.width - 6, y: 32, class: "ack" }, "ACK"));
}

/** @type {(shard: ShardStatus, selectedID: string) => Element} */
export function renderTree(shard, selectedID) {
  const zones = groupByZone(shard.nodes);
  const columnXs = placeColumns(zones);
  const { placements, height } = placeNodes(zones, columnXs);
  const width = (columnXs.at(-1) ?? 0) + column.width;
  const columns = zones.map(([node], index) => svg("g", { transform: `translate(${columnXs[index]},0)` },
    zones[index - 1]?.[0].region !== node.region && svg("text", { x: 2, y: 12, class: "region" }, node.region),
    svg("rect", { y: 20, width: column.width, height: height - 20, rx: 8, class: "zone" }),
    svg("text", { x: column.gutterWidth, y: 41, class: "summary" }, truncateStart(node.zone, 22))));
  // The order of the cards does not depend on roles, so a failover leaves the focus on its node.
  const cards = svg("g", {}, zones.flat().flatMap((node) => placements.get(node.id) ?? []).map((placement) => renderCard(shard, placement, selectedID)));
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, width, role: "group", "aria-label": `Replication tree of shard ${shard.id}` },
    svg("g", {}, columns), svg("g", {}, renderEdges(shard, placements, selectedID)), cards);
}
