/** What an operator must see first: the shards that are not healthy, and the running operations. */

/** @import { NodeStatus, Operation, ShardStatus } from "./api.js" */
import { html, keepOrderWhileInUse } from "./dom.js";
import { classifyShard, isVoter, renderBadge } from "./format.js";

const maxRowCount = 5;

/** @type {(nodes: NodeStatus[]) => number} */
const countFaulty = (nodes) => nodes.filter((node) => node.health !== "current").length;

/** @type {(left: ShardStatus, right: ShardStatus) => number} */
const compareSafety = (left, right) =>
  Number(left.writable) - Number(right.writable) ||
  Number(left.unknown ?? false) - Number(right.unknown ?? false) ||
  left.tolerance.node_count - right.tolerance.node_count ||
  Number(left.tolerance.zone) - Number(right.tolerance.zone) ||
  countFaulty(right.nodes.filter(isVoter)) - countFaulty(left.nodes.filter(isVoter)) ||
  countFaulty(right.nodes) - countFaulty(left.nodes);

/**
 * Returns the shards that are not healthy, the worst first.
 * @type {(shards: ShardStatus[]) => ShardStatus[]}
 */
export const listUnhealthy = (shards) => shards.filter((shard) => !shard.healthy).sort(compareSafety);

/** @type {(shards: ShardStatus[], operations: Operation[], areOperationsCurrent: boolean) => Element} */
export function renderAttention(shards, operations, areOperationsCurrent) {
  const unhealthy = listUnhealthy(shards);
  const shardRows = unhealthy.slice(0, maxRowCount).map((shard) => {
    const { severity, label } = classifyShard(shard);
    const [cause, ...others] = shard.warnings ?? [];
    return html("tr", { "data-name": `shard ${shard.id}` },
      html("th", { scope: "row" }, html("a", { href: `#shard=${shard.id}` }, `Shard ${shard.id}`)),
      html("td", {}, renderBadge(label, severity)),
      html("td", { class: "detail" }, cause, others.length > 0 && html("span", { class: "hint" }, ` and ${others.length} more`)));
  });
  const operationRows = operations.map(({ request, summary, actor, steps }) => html("tr", { "data-name": `operation ${request.id}` },
    html("th", { scope: "row" }, html("button", { "data-operation": request.id }, "Follow")),
    html("td", {}, areOperationsCurrent ? renderBadge("running") : renderBadge("unknown", "warning")),
    html("td", { class: "detail" }, summary,
      html("span", { class: "hint" }, ` by ${actor}, ${steps?.filter((step) => step.state === "succeeded").length} of ${steps?.length} shards done`))));
  return html("section", { id: "attention", hidden: unhealthy.length + operations.length === 0 },
    html("table", {}, html("tbody", {}, keepOrderWhileInUse("#attention", [...operationRows, ...shardRows]))),
    unhealthy.length > maxRowCount && html("p", { class: "hint" }, `${unhealthy.length - maxRowCount} more shards are not healthy.`));
}
