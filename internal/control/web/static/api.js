/** The admin API. The types mirror the Go package adminapi, limited to the fields in use. */

/**
 * @typedef {object} NodeStatus
 * @property {string} id
 * @property {"primary" | "voter" | "relay" | "reader"} role
 * @property {string} state
 * @property {string} host
 * @property {string} zone
 * @property {string} region
 * @property {string} parent
 * @property {string} address
 * @property {string} gtid_set
 * @property {string} applied_gtid
 * @property {number} lag_ms
 * @property {string} version
 * @property {boolean} [pinned]
 * @property {boolean} [drained]
 * @property {string} [detail]
 *
 * @typedef {object} ShardStatus
 * @property {number} id
 * @property {number} epoch
 * @property {string} primary
 * @property {string[] | null} ack_set
 * @property {string} rule
 * @property {number} format_version
 * @property {string} [format_detail]
 * @property {boolean} writable
 * @property {boolean} healthy
 * @property {boolean} [paused]
 * @property {string[]} [warnings]
 * @property {NodeStatus[]} nodes
 *
 * @typedef {object} Status
 * @property {string} cluster_id
 * @property {ShardStatus[] | null} shards
 * @property {string} controller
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
 *   nodes?: string[], to?: string, target?: string}} OperationRequest
 * @typedef {{shard: number, state: string, changes?: string[], detail?: string}} Step
 * @typedef {{revision: number, request: OperationRequest, state: string, summary: string,
 *   result?: string, steps: Step[] | null}} Operation
 */

const requestTimeoutMs = 15_000;

/**
 * Throws an Error with the server's message unless the status is 200.
 * @param {string} path
 * @param {OperationRequest} [body] makes the request a POST
 * @returns {Promise<any>}
 */
async function callAPI(path, body) {
  // location.origin leaves out credentials typed into the address bar, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (!response.ok) {
    const failure = await response.json().catch(() => ({}));
    throw new Error(failure.error ?? `${path} returned status ${response.status}`);
  }
  return response.json();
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
export const submitOperation = (request) => callAPI("v1/operations", request);

/**
 * Returns the operation's next revision, or the same one after a short wait.
 * @type {(operation: Operation) => Promise<Operation>}
 */
export const pollOperation = ({ request, revision }) =>
  callAPI(`v1/operations/${encodeURIComponent(request.id ?? "")}?after=${revision}`);

/** @type {(error: unknown) => string} */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));
