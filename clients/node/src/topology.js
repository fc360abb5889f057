// The known nodes, their connections, and the node of each slot.
import { Connection } from "./connection.js";
import { SLOT_COUNT } from "./slots.js";

const REFRESH_INTERVAL_MS = 5000;
const FAILURE_REFRESH_INTERVAL_MS = 500;
const RECONNECT_DELAY_MS = 100;

export class Node {
  /** @type {Connection | undefined} Never a closed one. */
  connection;
  /** @type {number | undefined} Set while commands avoid this node. */
  failureTime;
  hasConnected = false;

  /** @param {string} address */
  constructor(address) {
    const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
    if (!host || Number(port) > 65535) {
      throw new TypeError(`an address must be HOST:PORT, got ${JSON.stringify(address)}`);
    }
    this.address = address;
    this.endpoint = { host, port: Number(port) };
  }
}

/**
 * @template T
 * @param {T[]} items
 */
function chooseRandomly(items) {
  return items[Math.floor(Math.random() * items.length)];
}

export class Topology {
  hasConnected = false;
  /** The address and cause of the latest failure of a connection. */
  lastFailure = { address: "", error: new Error("no connection became ready") };
  #options;
  #addresses;
  #clusterId;
  #onChange;
  #nodes;
  /** @type {(Node | undefined)[]} */
  #slotNodes = [];
  #defaultNode;
  #refreshTime = Infinity;
  #isClosed = false;

  /**
   * @param {import("../types.js").ClientOptions} options
   * @param {() => void} onChange Runs when getConnection() can have another result.
   */
  constructor(options, onChange) {
    this.#options = options;
    this.#addresses = options.addresses ?? ["127.0.0.1:7400"];
    if (this.#addresses.length === 0) throw new TypeError("addresses must not be empty");
    this.#clusterId = options.clusterId;
    this.#onChange = onChange;
    this.#nodes = new Map(this.#addresses.map((address) => [address, new Node(address)]));
    this.#defaultNode = chooseRandomly([...this.#nodes.values()]);
  }

  /** @param {number} slot */
  selectNode(slot) {
    if (performance.now() >= this.#refreshTime) this.#refresh();
    const node = this.#slotNodes[slot];
    return node && node.failureTime === undefined ? node : this.#defaultNode;
  }

  /** A client whose first connections have all failed probably has wrong settings. */
  shouldKeepTrying() {
    return this.hasConnected || this.#defaultNode.failureTime === undefined;
  }

  /**
   * Returns the connection of `node` if it is ready, and otherwise starts to open it.
   * @param {Node} node
   */
  getConnection(node) {
    if (!node.connection) {
      const delayMs = (node.failureTime ?? -Infinity) + RECONNECT_DELAY_MS - performance.now();
      if (delayMs <= 0) this.#connect(node);
    }
    return node.connection?.isWritable() ? node.connection : undefined;
  }

  /** @param {Node} node */
  recordFailure(node) {
    node.failureTime = performance.now();
    if (this.hasConnected) {
      const refreshTime = node.failureTime + FAILURE_REFRESH_INTERVAL_MS;
      this.#refreshTime = Math.min(this.#refreshTime, refreshTime);
    }
    this.#updateDefaultNode();
  }

  close() {
    this.#isClosed = true;
    for (const node of this.#nodes.values()) node.connection?.close(new Error("closed"));
  }

  /** @param {Node} node */
  async #connect(node) {
    const connection = new Connection({ ...node.endpoint, tls: this.#options.tls }, (error) => {
      node.connection = undefined;
      if (this.#isClosed) return;
      this.lastFailure = { address: node.address, error };
      this.recordFailure(node);
      setTimeout(this.#onChange, RECONNECT_DELAY_MS + 10);
      this.#onChange();
    });
    node.connection = connection;
    try {
      this.#checkClusterId(await connection.logIn(this.#options));
      // The only known node can fail before the first refresh.
      if (!this.hasConnected) await this.#loadSlots(connection);
    } catch (error) {
      return connection.close(/** @type {Error} */ (error));
    }
    if (connection.state === "closed") return;
    connection.state = "ready";
    if (!this.hasConnected) this.#refreshTime = performance.now() + FAILURE_REFRESH_INTERVAL_MS;
    this.hasConnected = node.hasConnected = true;
    this.#recordRecovery(node);
  }

  /** @param {string} clusterId */
  #checkClusterId(clusterId) {
    if (clusterId === "0") throw new Error("the node has not joined a cluster");
    this.#clusterId ??= clusterId;
    if (clusterId !== this.#clusterId) {
      throw new Error(`the node is not in cluster ${this.#clusterId}`);
    }
  }

  /** @param {Node} node */
  #recordRecovery(node) {
    node.failureTime = undefined;
    this.#updateDefaultNode();
    this.#onChange();
  }

  // Prefers a node that has worked before, and otherwise the one with the oldest failure.
  #updateDefaultNode() {
    if (this.#defaultNode.failureTime === undefined) return;
    const nodes = [...this.#nodes.values()];
    const ranks = nodes.map((node) => node.failureTime ?? (node.hasConnected ? -2 : -1));
    const bestRank = Math.min(...ranks);
    this.#defaultNode = chooseRandomly(nodes.filter((_, index) => ranks[index] === bestRank));
  }

  // No command waits for this. A connection reports its own failure, so rejections are ignored.
  #refresh() {
    const nodes = [...this.#nodes.values()];
    const failedNodes = nodes.filter((node) => node.failureTime !== undefined);
    const intervalMs = failedNodes.length > 0 ? FAILURE_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS;
    this.#refreshTime = performance.now() + intervalMs;
    for (const node of failedNodes) {
      const ping = { name: "PING", values: [], acceptsDeadline: false };
      const reply = this.getConnection(node)?.sendCommand(ping);
      reply?.then(() => this.#recordRecovery(node)).catch(() => {});
    }
    const sources = nodes.filter((node) => !node.failureTime && node.connection?.isWritable());
    const connection = chooseRandomly(sources)?.connection;
    if (connection) this.#loadSlots(connection);
  }

  /** @param {Connection} connection */
  async #loadSlots(connection) {
    if (this.#options.routing === false) return;
    // With thousands of ranges, this reply is a sixth of that of CLUSTER SLOTS.
    const command = { name: "CLUSTER", values: ["SHARDS"], acceptsDeadline: false };
    // An isolated node refuses, and the previous slots remain the best hints.
    const shards = await connection.sendCommand(command).catch(() => undefined);
    if (!shards) return;
    const addresses = new Set(this.#addresses);
    this.#slotNodes = new Array(SLOT_COUNT);
    for (const [, bounds, , [member]] of shards) {
      /** @type {string[]} */
      const fields = member.map(String);
      const [host, port] = ["endpoint", "port"].map((name) => fields[fields.indexOf(name) + 1]);
      const node = this.#nodes.get(`${host}:${port}`) ?? new Node(`${host}:${port}`);
      addresses.add(node.address);
      this.#nodes.set(node.address, node);
      for (let index = 0; index < bounds.length; index += 2) {
        this.#slotNodes.fill(node, bounds[index], bounds[index + 1] + 1);
      }
    }
    for (const [address, node] of this.#nodes) {
      // A removed node can still serve as the default node, or hold its last commands.
      const isUsed = node === this.#defaultNode || node.connection?.hasPendingCommands();
      if (isUsed || addresses.has(address)) continue;
      this.#nodes.delete(address);
      node.connection?.close(new Error("the node has left the cluster"));
    }
  }
}
