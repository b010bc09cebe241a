/** The admin API. The types mirror the Go package adminapi, limited to the fields in use. */

/**
 * @typedef {object} NodeStatus
 * @property {string} id
 * @property {"primary" | "voter" | "relay" | "reader"} role
 * @property {string} state
 * @property {"current" | "degraded" | "failed"} health
 * @property {string} host
 * @property {string} zone
 * @property {string} region
 * @property {string} parent
 * @property {string} address
 * @property {string} gtid_set
 * @property {string} applied_gtid
 * @property {number} lag_ms for an unreachable node, the time since its last answer
 * @property {string} version
 * @property {{space: string, available_bytes: number, total_bytes: number, scrubbed_at?: string}} [disk]
 * @property {number} [election_timeout_ms]
 * @property {boolean} [pinned]
 * @property {boolean} [drained]
 * @property {string} [drain_pending]
 * @property {string} [detail]
 *
 * @typedef {{unknown?: boolean, node_count: number, zone: boolean, critical_zones?: string[]}} Tolerance
 *
 * @typedef {{survives: boolean, unknown?: boolean, critical_regions?: string[], loses: string, loss_ms: number, max_region_lag_ms?: number}} RegionLoss
 *
 * @typedef {object} ShardStatus
 * @property {number} id
 * @property {number[][] | null} slots
 * @property {number} epoch
 * @property {string} primary
 * @property {string[] | null} ack_set
 * @property {string} rule
 * @property {number} format_version
 * @property {string} [format_detail]
 * @property {boolean} writable
 * @property {boolean} [unknown]
 * @property {boolean} healthy
 * @property {Tolerance} tolerance
 * @property {string} [primary_region]
 * @property {RegionLoss} [region_loss]
 * @property {{age_ms: number}} [backup]
 * @property {boolean} [paused]
 * @property {string[]} [warnings]
 * @property {{node: string, spare?: string, state: string, detail: string}[]} [replacements]
 * @property {NodeStatus[]} nodes
 *
 * @typedef {object} Status
 * @property {string} cluster_id
 * @property {ShardStatus[] | null} shards
 * @property {string} controller
 * @property {{id: string, error?: string}[]} controllers
 * @property {{id: string, host: string, zone: string, state: string}[]} [spares]
 * @property {{source: number, child: number, slots: number[][] | null, phase: string, operation?: string, detail: string}[]} [splits]
 * @property {{reachable: boolean, tolerance?: Tolerance}} store
 * @property {string[]} [warnings]
 *
 * @typedef {object} AuditEvent
 * @property {string} time
 * @property {string} kind
 * @property {number[] | null} shards
 * @property {string} actor
 * @property {string} detail
 * @property {string} [reason]
 * @property {number} [epoch]
 * @property {number} [duration_ms]
 * @property {string} [outcome]
 *
 * @typedef {{name: string, operator: boolean}} Identity
 * @typedef {{kind: string, id?: string, dry_run?: boolean, reason?: string, shard?: number,
 *   nodes?: string[], to?: string, target?: string, slots?: string, expected_plan?: string}} OperationRequest
 * @typedef {{shard: number, state: string, changes?: string[], detail?: string, split?: {slots: number[][]}}} Step
 * @typedef {{revision: number, request: OperationRequest, state: string, summary: string,
 *   actor: string, plan?: string, result?: string, steps: Step[] | null}} Operation
 */

const requestTimeoutMs = 10_000;
const tokenKey = "cascade-session";

/** A response with a status other than 200. */
export class ResponseError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasSession = () => sessionStorage.getItem(tokenKey) !== null;

/**
 * @param {string} path
 * @param {{method?: string, body?: OperationRequest, authorization?: string}} [options]
 * @returns {Promise<any>}
 */
async function callAPI(path, { method, body, authorization = `Bearer ${sessionStorage.getItem(tokenKey) ?? ""}` } = {}) {
  // location.origin leaves out credentials typed into the address bar, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method,
    headers: { "Content-Type": "application/json", Authorization: authorization },
    // The browser then neither prompts for a password nor sends one that it has cached.
    credentials: "omit",
    body: body && JSON.stringify(body),
    keepalive: method === "DELETE", // A sign-out outlasts the page.
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (!response.ok) {
    const failure = await response.json().catch(() => ({}));
    throw new ResponseError(response.status, failure.error ?? `${path} returned status ${response.status}`);
  }
  return response.json();
}

/** @type {(name: string, password: string) => Promise<void>} */
export async function signIn(name, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${name}:${password}`)));
  sessionStorage.setItem(tokenKey, (await callAPI("v1/session", { method: "POST", authorization: `Basic ${credentials}` })).token);
}

/** Forgets the token at once, and resolves when the controller has revoked it. */
export async function signOut() {
  const revocation = callAPI("v1/session", { method: "DELETE" });
  sessionStorage.removeItem(tokenKey);
  await revocation;
}

/** @returns {Promise<Identity>} */
export const getIdentity = () => callAPI("v1/identity");

/** @returns {Promise<Status>} */
export const getStatus = () => callAPI("v1/status");

/**
 * @param {Record<string, string> | string[][]} filter
 * @returns {Promise<AuditEvent[]>} oldest first
 */
export const listEvents = async (filter) => (await callAPI(`v1/events?${new URLSearchParams(filter)}`)).events ?? [];

/** @type {(request: OperationRequest) => Promise<Operation>} */
export const submitOperation = (request) => callAPI("v1/operations", { method: "POST", body: request });

/**
 * Returns the operation's next revision, or the same one after a short wait.
 * @type {(id: string, revision: number) => Promise<Operation>}
 */
export const pollOperation = (id, revision) => callAPI(`v1/operations/${encodeURIComponent(id)}?after=${revision}`);

/** @type {(id: string) => Promise<Operation>} */
export const cancelOperation = (id) => callAPI(`v1/operations/${encodeURIComponent(id)}/cancel`, { method: "POST" });

/** @returns {Promise<Operation[]>} the running ones */
export const listOperations = async () => (await callAPI("v1/operations")).operations;

/** @type {(error: unknown) => string} */
export const describeError = (error) => (error instanceof ResponseError ? error.message : "the controller does not answer");
