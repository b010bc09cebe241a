/** What an operator must see first: the shards that are not healthy, and the running operations. */

/** @import { Operation, ShardStatus } from "./api.js" */
import { html } from "./dom.js";
import { classifyShard, renderBadge } from "./format.js";

const maxRowCount = 5;

/** @type {(shard: ShardStatus) => number} */
const getSafetyRank = (shard) => (shard.writable ? shard.tolerance.node_count : -1);

/**
 * Returns the shards that are not healthy, the worst first.
 * @type {(shards: ShardStatus[]) => ShardStatus[]}
 */
export const listUnhealthy = (shards) =>
  shards.filter((shard) => !shard.healthy).sort((left, right) => getSafetyRank(left) - getSafetyRank(right));

/** @type {(shards: ShardStatus[], operations: Operation[]) => Element} */
export function renderAttention(shards, operations) {
  const unhealthy = listUnhealthy(shards);
  const shardRows = unhealthy.slice(0, maxRowCount).map((shard) => {
    const { severity, label } = classifyShard(shard);
    const [cause, ...others] = shard.warnings ?? [];
    return html("tr", {},
      html("th", { scope: "row" }, html("a", { href: `#shard=${shard.id}` }, `Shard ${shard.id}`)),
      html("td", {}, renderBadge(label, severity)),
      html("td", { class: "detail" }, cause, others.length > 0 && html("span", { class: "hint" }, ` and ${others.length} more`)));
  });
  const operationRows = operations.map(({ request, summary, actor, steps }) => html("tr", {},
    html("th", { scope: "row" }, html("button", { "data-operation": request.id }, "Follow")),
    html("td", {}, renderBadge("running")),
    html("td", { class: "detail" }, summary,
      html("span", { class: "hint" }, ` by ${actor}, ${steps?.filter((step) => step.state === "succeeded").length} of ${steps?.length} shards done`))));
  return html("section", { id: "attention", hidden: unhealthy.length + operations.length === 0 },
    html("table", {}, html("tbody", {}, operationRows, shardRows)),
    unhealthy.length > maxRowCount && html("p", { class: "hint" }, `${unhealthy.length - maxRowCount} more shards are not healthy.`));
}
