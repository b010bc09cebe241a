/** The spare hosts, and the splits and automatic replacements that use them. */

/** @import { Status } from "./api.js" */
import { html } from "./dom.js";
import { formatSlots, renderBadge } from "./format.js";

/** @type {(status: Status) => Element} */
export function renderSpares({ shards, spares = [], splits = [] }) {
  const splitRows = splits.map(({ source, child, slots, phase, detail }) =>
    html("tr", { "data-name": child },
      html("th", { scope: "row" }, html("a", { href: `#shard=${source}` }, `split of shard ${source}`)),
      html("td", {}, renderBadge(phase, "warning")),
      html("td", { class: "detail" }, `slots ${formatSlots(slots)} to shard ${child}; `, detail)));
  const replacementRows = (shards ?? []).flatMap((shard) => (shard.replacements ?? []).map(({ node, spare, state, detail }) =>
    html("tr", { "data-name": node },
      html("th", { scope: "row" }, html("a", { href: `#shard=${shard.id}` }, node)),
      html("td", {}, renderBadge(state, state === "blocked" ? "bad" : "warning")),
      html("td", { class: "detail" }, spare && `by ${spare}; `, detail))));
  const states = ["free", "member", "unreachable", "unusable"];
  const hostRows = [...Map.groupBy(spares, (spare) => spare.host)].map(([host, nodes]) =>
    html("tr", { "data-name": host },
      html("th", { scope: "row" }, host),
      html("td", {}, nodes[0].zone),
      states.map((state) => html("td", { class: "number" }, nodes.filter((node) => node.state === state).length))));
  return html("section", { id: "spares", hidden: spares.length === 0 },
    html("h2", {}, "Spare hosts"),
    splitRows.length > 0 && html("table", { id: "splits" }, html("tbody", {}, splitRows)),
    replacementRows.length > 0 && html("table", { id: "replacements" }, html("tbody", {}, replacementRows)),
    html("table", {},
      html("thead", {}, html("tr", {}, ["host", "zone", ...states].map((heading, index) => html("th", { class: index > 1 && "number" }, heading)))),
      html("tbody", {}, hostRows)));
}
