// Sends each command to its node, and decides which commands may be sent again.
import { ReplyError } from "ioredis";
import { HivegraphError } from "./errors.js";
import { SLOT_COUNT } from "./slots.js";
import { Topology } from "./topology.js";

const FAILOVER_TIMEOUT_MS = 5000; // A command fails after waiting this long for a connection.

/**
 * @typedef {object} Request
 * @property {import("./commands.js").Command} command
 * @property {number} [waitStartTime] The start of its first failed attempt or wait for a connection.
 * @property {(reply: any) => void} resolve
 * @property {(error: Error) => void} reject
 */

/**
 * The unfinished requests of one slot. They stay in order because all that are in flight share one
 * connection: a change of node waits until those have finished or have returned to the queue.
 */
class SlotQueue {
  /** @type {import("./connection.js").Connection | undefined} */
  connection;
  inFlightCount = 0;
  /** @type {Request[]} Returned by `connection`, so they precede `unsent`. */
  retries = [];
  /** @type {Request[]} */
  unsent = [];

  /** @param {number} slot */
  constructor(slot) {
    this.slot = slot;
  }
}

export class Dispatcher {
  #topology;
  #isRouting;
  /** @type {Map<number, SlotQueue>} Only those with unfinished requests. */
  #queues = new Map();
  /** @type {Set<SlotQueue>} */
  #queuesWithoutConnection = new Set();
  /** @type {Promise<void> | undefined} */
  #closePromise;
  #finishClose = () => {};

  /** @param {import("../types.js").ClientOptions} options */
  constructor(options) {
    this.#isRouting = options.routing !== false;
    this.#topology = new Topology(options, () => {
      const queues = [...this.#queuesWithoutConnection];
      this.#queuesWithoutConnection.clear();
      for (const queue of queues) this.#advanceQueue(queue);
    });
  }

  /**
   * @param {import("./commands.js").Command} command
   * @returns {Promise<any>}
   */
  dispatchCommand(command) {
    return new Promise((resolve, reject) => {
      if (this.#closePromise) throw new HivegraphError("ERR the client is closed");
      // The slot after the last has no node, so it goes to the default one.
      const slot = (this.#isRouting ? command.slot : undefined) ?? SLOT_COUNT;
      let queue = this.#queues.get(slot);
      if (!queue) this.#queues.set(slot, (queue = new SlotQueue(slot)));
      queue.unsent.push({ command, resolve, reject, waitStartTime: undefined });
      this.#advanceQueue(queue);
    });
  }

  close() {
    this.#closePromise ??= new Promise((resolve) => {
      this.#finishClose = () => resolve(this.#topology.close());
      if (this.#queues.size === 0) this.#finishClose();
    });
    return this.#closePromise;
  }

  /** @param {SlotQueue} queue */
  #advanceQueue(queue) {
    if (queue.inFlightCount === 0 && queue.retries.length > 0) {
      queue.unsent = queue.retries.splice(0).concat(queue.unsent);
    }
    if (queue.unsent.length > 0) {
      const node = this.#topology.selectNode(queue.slot);
      const connection = this.#topology.getConnection(node);
      if (!connection) {
        this.#waitForConnection(queue, node);
      } else if (queue.inFlightCount === 0 || connection === queue.connection) {
        queue.connection = connection;
        for (const request of queue.unsent.splice(0)) this.#send(request, queue, node, connection);
      }
    }
    if (queue.inFlightCount > 0 || queue.unsent.length > 0) return;
    this.#queuesWithoutConnection.delete(queue);
    this.#queues.delete(queue.slot);
    if (this.#queues.size === 0) this.#finishClose();
  }

  /**
   * @param {SlotQueue} queue
   * @param {import("./topology.js").Node} node
   */
  #waitForConnection(queue, node) {
    const { unsent } = queue;
    const now = performance.now();
    for (let index = unsent.length - 1; index >= 0 && !unsent[index].waitStartTime; index--) {
      unsent[index].waitStartTime = now;
    }
    const isAbandoned = !node.connection && !this.#topology.shouldKeepTrying();
    const index = isAbandoned ? -1 : unsent.findIndex((request) => !hasTimedOut(request, now));
    const { address, error } = this.#topology.lastFailure;
    const code = /^(NOAUTH|WRONGPASS) /.exec(error.message)?.[1] ?? "UNAVAILABLE";
    for (const request of unsent.splice(0, index < 0 ? unsent.length : index)) {
      request.reject(new HivegraphError(`${code} ${address}: ${error.message}`));
    }
    this.#queuesWithoutConnection.add(queue);
  }

  /**
   * @param {Request} request
   * @param {SlotQueue} queue
   * @param {import("./topology.js").Node} node
   * @param {import("./connection.js").Connection} connection
   */
  #send(request, queue, node, connection) {
    const sendTime = performance.now();
    const finishAttempt = () => {
      if (--queue.inFlightCount === 0) this.#advanceQueue(queue);
    };
    queue.inFlightCount++;
    connection.sendCommand(request.command).then(
      (reply) => {
        request.resolve(reply);
        finishAttempt();
      },
      (error) => {
        request.waitStartTime ??= sendTime;
        if (error instanceof ReplyError) {
          // This node may be the one that is cut off from the majority.
          if (/^(UNAVAILABLE|INDETERMINATE) /.test(error.message))
            this.#topology.recordFailure(node);
          if (error.message.startsWith("UNAVAILABLE DEADLINE")) connection.resampleClock();
          request.reject(new HivegraphError(error.message));
        } else if (!request.command.isRead && connection.mayHaveExecuted()) {
          request.reject(new HivegraphError(`INDETERMINATE ${node.address}: ${error.message}`));
        } else if (hasTimedOut(request, performance.now())) {
          request.reject(new HivegraphError(`UNAVAILABLE ${node.address}: ${error.message}`));
        } else {
          queue.retries.push(request);
        }
        finishAttempt();
      },
    );
  }
}

/**
 * @param {Request} request
 * @param {number} now
 */
function hasTimedOut(request, now) {
  return now - (request.waitStartTime ?? now) >= FAILOVER_TIMEOUT_MS;
}
