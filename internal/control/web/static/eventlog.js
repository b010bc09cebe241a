/** A part of the audit log that is kept current without reading all of it again. */

/** @import { AuditEvent } from "./api.js" */
import { describeError, listEvents } from "./api.js";

/** Events are stored a little after their time, or much later if the store was down. */
const overlapMs = 60_000;
const fullReadIntervalMs = 60_000;

export class EventLog {
  /**
   * The events, oldest first. They are undefined until the first read, and outdated while error is set.
   * @type {AuditEvent[] | undefined}
   */
  events;
  error = "";
  #fullReadAt = -Infinity;
  #fullReadLimit = 0;
  #isReading = false;

  /**
   * @param {string[][]} filter
   * @param {number} limit
   */
  constructor(filter, limit) {
    this.filter = filter;
    this.limit = limit;
  }

  /** Reports whether older events may exist. */
  get isTruncated() {
    return this.events !== undefined && this.events.length >= this.#fullReadLimit;
  }

  async refreshEvents() {
    if (this.#isReading) return;
    this.#isReading = true;
    const { limit, events: known = [] } = this;
    const newest = known.at(-1);
    const isIncremental = newest && !this.error && limit === this.#fullReadLimit && performance.now() - this.#fullReadAt < fullReadIntervalMs;
    const since = isIncremental ? Date.parse(newest.time) - overlapMs : 0;
    try {
      const recent = await listEvents([...this.filter, ["limit", String(limit)], ["since", new Date(since).toISOString()]]);
      this.events = [...known.filter((event) => Date.parse(event.time) < since), ...recent].slice(-limit);
      this.error = "";
      if (!isIncremental) [this.#fullReadAt, this.#fullReadLimit] = [performance.now(), limit];
    } catch (error) {
      this.error = describeError(error);
    }
    this.#isReading = false;
  }
}
