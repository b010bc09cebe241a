/** The wording and classification that all views share. */

/** @import { NodeStatus, RegionLoss, ShardStatus, Tolerance } from "./api.js" */
import { html } from "./dom.js";

/** @typedef {"good" | "warning" | "bad"} Severity */

/** @type {(milliseconds: number) => string} */
export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${milliseconds.toFixed(milliseconds > 0 && milliseconds < 10 ? 1 : 0)} ms`;
  if (milliseconds < 120_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  return `${Math.round(milliseconds / 60_000)} min`;
}

/** @type {(identifier: string) => string} */
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");

/** @type {(time: string | number) => string} */
export function formatTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString([], { dateStyle: isToday ? undefined : "short", timeStyle: "medium", hourCycle: "h23" });
}

/** @type {(node: NodeStatus) => Severity} */
export const classifyNode = ({ health }) => (health === "current" ? "good" : health === "degraded" ? "warning" : "bad");

/** @type {(tolerance: Tolerance, memberNoun: string) => {severity: Severity, label: string}} */
export function describeTolerance({ unknown, node_count: count, zone, critical_zones: zones }, memberNoun) {
  if (unknown) return { severity: "warning", label: "survives: unknown" };
  if (count === 0) return { severity: "bad", label: "survives no further failure" };
  const label = `survives ${count} ${memberNoun}${count > 1 ? "s" : ""}`;
  if (zone) return { severity: "good", label: `${label} or a zone` };
  return { severity: "warning", label: `${label} but not ${zones ? `zone ${zones.join(" or ")}` : "a zone"}` };
}

/** @type {(loss: RegionLoss | undefined) => string} */
export function describeRegionLoss(loss) {
  if (!loss || loss.unknown) return "unknown";
  if (loss.survives) return "survived";
  if (loss.loses === "nothing") return `stops writes (${loss.critical_regions?.join(", ")})`;
  if (loss.loses !== "recent") return "loses everything";
  return `loses ${formatDuration(loss.loss_ms)}${loss.max_region_lag_ms ? `, at most ${formatDuration(loss.max_region_lag_ms)}` : ""}`;
}

/** @type {(shard: ShardStatus) => {severity: Severity, label: string}} */
export function classifyShard(shard) {
  if (shard.unknown) return { severity: "warning", label: "unknown" };
  if (!shard.writable) return { severity: "bad", label: "not writable" };
  return shard.healthy ? { severity: "good", label: "healthy" } : { severity: "warning", label: "degraded" };
}

/**
 * Reports whether a working primary answers, even if it refuses payments.
 * @type {(shard: ShardStatus) => boolean}
 */
export const hasPrimary = (shard) => shard.writable || shard.region_loss !== undefined;

/** @type {(node: NodeStatus) => boolean} */
export const isUnreachable = (node) => node.state === "unreachable";

/**
 * Counts an unreachable node by its silence, unless an unknown shard suggests that the controller itself is cut off.
 * @type {(nodes: NodeStatus[], shards: ShardStatus[]) => string}
 */
export function formatMaxLag(nodes, shards) {
  const lag = formatDuration(Math.max(0, ...nodes.map((node) => node.lag_ms)));
  if (!nodes.some(isUnreachable)) return lag;
  return shards.some((shard) => shard.unknown) ? "unknown" : `at least ${lag}`;
}

/** Orders names with their numbers by value, so that reader2 precedes reader10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/**
 * Groups nodes by zone, with the regions that have voters first.
 * @type {(nodes: NodeStatus[]) => NodeStatus[][]}
 */
export function groupByZone(nodes) {
  const voterRegions = new Set(nodes.filter(isVoter).map((node) => node.region));
  const sorted = nodes.toSorted((left, right) =>
    Number(voterRegions.has(right.region)) - Number(voterRegions.has(left.region)) ||
    compareNames(left.region, right.region) || compareNames(left.zone, right.zone) || compareNames(left.id, right.id));
  return [...Map.groupBy(sorted, (node) => `${node.region}/${node.zone}`).values()];
}

/** @type {(node: NodeStatus) => boolean} */
export const isVoter = (node) => node.role === "voter" || node.role === "primary";

/** @type {(label: string, severity?: Severity) => Element} */
export const renderBadge = (label, severity) => html("span", { class: `badge ${severity ?? ""}` }, label);

/** @type {(warnings: string[] | undefined, severity?: Severity) => Element} */
export const renderWarnings = (warnings = [], severity = "warning") =>
  html("ul", { class: `notice ${severity}`, hidden: warnings.length === 0 }, warnings.map((warning) => html("li", {}, warning)));

/**
 * Returns a button that app.js handles by its action. CSS hides it from viewers.
 * @type {(label: string, action: string, target?: string) => Element}
 */
export const renderAction = (label, action, target) => html("button", { "data-action": action, "data-target": target }, label);

/** @type {(label: string, target: string, nodes: NodeStatus[]) => Element} */
export const renderDrainAction = (label, target, nodes) => nodes.every((node) => node.drained)
  ? renderAction(`Undrain${label}`, "undrain", target)
  : renderAction(`Drain${label}`, "drain", target);

/** @type {(ranges: number[][] | null | undefined) => string} */
export const formatSlots = (ranges) => (ranges ?? []).map(([first, last]) => (first === last ? first : `${first}-${last}`)).join(",");
