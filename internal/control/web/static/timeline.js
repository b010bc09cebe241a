/** The fleet's changes of primary over time, and one shard's recent events. */

/** @import { AuditEvent } from "./api.js" */
/** @import { EventLog } from "./eventlog.js" */
import { html, svg } from "./dom.js";
import { formatDuration, formatIdentifier, formatTime, renderBadge } from "./format.js";

const chart = { width: 440, height: 170, left: 64, right: 12, unknownRow: 10, top: 32, bottom: 24 };
const unreadLogText = "The audit log has not been read, so recent events may be missing.";
export const maxEventLimit = 10_000;
/** The kinds of events that stand for changes of primary without an event of their own. */
export const gapKinds = ["unrecorded_primary", "election_summary"];
const minSpanMs = 60_000;
/** The duration axis is logarithmic, with a line at each of these values. */
const durationTicksMs = [1, 10, 100, 1000, 10_000, 100_000];

/** @type {(event: AuditEvent) => string} */
const describeChange = (event) =>
  `${event.kind} of shard ${event.shards?.join(", ")} to epoch ${event.epoch} at ${formatTime(event.time)}` +
  (event.duration_ms ? `, in ${formatDuration(event.duration_ms)}` : ", of unknown duration");

/**
 * @param {EventLog} log failovers and switchovers
 * @param {boolean} hasStore
 * @returns {Element}
 */
export function renderTimeline({ events, error, isTruncated }, hasStore) {
  const isKnown = events !== undefined && hasStore && !error;
  // An operator's request has the same kind as the change that it causes, and an outcome.
  const changes = (events ?? []).filter((event) => !event.outcome && !gapKinds.includes(event.kind));
  const hasGaps = events?.some((event) => gapKinds.includes(event.kind)) ?? false;
  const times = changes.map((event) => Date.parse(event.time));
  const endTime = Math.max(Date.now(), ...times);
  const spanMs = Math.max(minSpanMs, 1.05 * (endTime - Math.min(endTime, ...times)));
  const baseline = chart.height - chart.bottom;
  const scaleTime = (/** @type {number} */ time) => chart.left + (chart.width - chart.left - chart.right) * (1 - (endTime - time) / spanMs);
  const scaleDuration = (/** @type {number} */ durationMs) =>
    baseline - (baseline - chart.top) * Math.min(1, Math.log10(Math.max(1, durationMs)) / (durationTicksMs.length - 1));
  const grid = durationTicksMs.flatMap((tick) => [
    svg("path", { d: `M${chart.left},${scaleDuration(tick)} H${chart.width - chart.right}`, class: "grid" }),
    svg("text", { x: chart.left - 8, y: scaleDuration(tick) + 4, class: "summary end" }, formatDuration(tick).replace(".0", "")),
  ]);
  const marks = changes.map((event, index) => {
    const [x, y] = [scaleTime(times[index]), event.duration_ms ? scaleDuration(event.duration_ms) : chart.unknownRow];
    return svg("a", { href: `#shard=${event.shards?.[0]}`, class: `mark ${event.kind}${event.duration_ms ? "" : " unknown-duration"}` },
      svg("title", {}, describeChange(event)), svg("path", { d: `M${x},${baseline} V${y}` }), svg("circle", { cx: x, cy: y, r: 4 }));
  });
  const renderLegend = (/** @type {string} */ kind) =>
    html("span", { class: `badge mark ${kind}` },
      `${kind}s: ${isKnown ? changes.filter((event) => event.kind === kind).length + (isTruncated || hasGaps ? "+" : "") : "unknown"}`);
  const latest = changes.at(-1);
  const summary = latest ? `Latest: ${describeChange(latest)}.` : "None recorded.";
  return html("section", { id: "timeline" },
    html("div", { class: "heading" }, html("h2", {}, "Changes of primary"), renderLegend("failover"), renderLegend("switchover")),
    svg("svg", { viewBox: `0 0 ${chart.width} ${chart.height}`, role: "group", "aria-label": "Duration of each change of primary over time" },
      grid,
      svg("text", { x: chart.left - 8, y: chart.unknownRow + 4, class: "summary end" }, "unknown"),
      svg("text", { x: chart.left, y: chart.height - 4, class: "summary" }, formatTime(endTime - spanMs)),
      svg("text", { x: chart.width - chart.right, y: chart.height - 4, class: "summary end" }, "now"),
      marks),
    html("p", { class: "hint" }, isKnown ? summary : unreadLogText, hasGaps && " Some changes are not drawn: see the shards' events."));
}

/** @type {(shardID: number, log: EventLog, hasStore: boolean) => Element} */
export function renderEvents(shardID, { events, error, isTruncated, limit }, hasStore) {
  let footer = html("p", { class: "hint" }, "There are no older events.");
  if (isTruncated && limit < maxEventLimit) footer = html("button", { id: "older-events" }, "Show older events");
  else if (isTruncated) footer = html("p", { class: "hint" }, `Only the newest ${maxEventLimit} events can be listed.`);
  const rows = (events ?? []).toReversed().map((event) => html("tr", {},
    html("td", {}, html("time", { datetime: event.time }, formatTime(event.time))),
    html("th", { scope: "row" }, formatIdentifier(event.kind)),
    html("td", {}, event.actor),
    html("td", { class: "detail" }, event.detail, " ", event.reason !== undefined && html("q", {}, event.reason)),
    html("td", {}, event.outcome !== undefined && renderBadge(event.outcome, event.outcome === "succeeded" ? "good" : "bad")),
    html("td", { class: "number" }, event.duration_ms ? formatDuration(event.duration_ms) : "")));
  return html("section", { id: "events" },
    html("div", { class: "heading" }, html("h2", {}, `Events of shard ${shardID}`)),
    html("p", { class: "hint", hidden: events !== undefined && hasStore && !error }, unreadLogText),
    html("table", {}, html("tbody", {}, rows)),
    events && footer);
}
