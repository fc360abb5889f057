import { decodeReply, parseCommand } from "./commands.js";
import { Dispatcher } from "./dispatcher.js";

/** @typedef {import("../types.js").Client} PublicClient */

/** @param {Record<string, import("../types.js").Argument | undefined>} values */
function formatOptions(values) {
  return Object.entries(values).flatMap(([name, value]) =>
    value === undefined ? [] : [name, value],
  );
}

/**
 * @param {string} keyword
 * @param {import("../types.js").Edge[]} edges
 */
function formatGuards(keyword, edges) {
  return edges.flatMap((edge) => {
    if (Array.isArray(edge) && edge.length === 3) return [keyword, ...edge];
    throw new TypeError(`a guard must be [type, source, target], got ${String(edge)}`);
  });
}

/** @implements {PublicClient} */
export class Client {
  #dispatcher;

  /** @param {import("../types.js").ClientOptions} options */
  constructor(options = {}) {
    this.#dispatcher = new Dispatcher(options);
  }

  /** @type {PublicClient["execute"]} */
  async execute(...parts) {
    const command = parseCommand(parts);
    return decodeReply(command, await this.#dispatcher.dispatchCommand(command));
  }

  /** @type {PublicClient["executeBuffer"]} */
  async executeBuffer(...parts) {
    return this.#dispatcher.dispatchCommand(parseCommand(parts));
  }

  /** @type {PublicClient["addEdge"]} */
  async addEdge(type, source, target, addOptions = {}) {
    const { timeMs, properties, nx, xx, maxDegree, ifEdges = [], unlessEdges = [] } = addOptions;
    const options = formatOptions({ TIME: timeMs, PROPS: properties, MAXDEGREE: maxDegree });
    if (nx) options.push("NX");
    if (xx) options.push("XX");
    options.push(...formatGuards("IF", ifEdges), ...formatGuards("UNLESS", unlessEdges));
    return (await this.execute("EDGE.ADD", type, source, target, ...options)) === 1;
  }

  /** @type {PublicClient["removeEdge"]} */
  async removeEdge(type, source, target, { ifTimeMs } = {}) {
    const options = formatOptions({ IFTIME: ifTimeMs });
    return (await this.execute("EDGE.REMOVE", type, source, target, ...options)) === 1;
  }

  /** @type {PublicClient["getDegree"]} */
  async getDegree(type, direction, vertex, { sinceMs, untilMs } = {}) {
    const options = formatOptions({ SINCE: sinceMs, UNTIL: untilMs });
    return Number(await this.execute("EDGE.DEGREE", type, direction, vertex, ...options));
  }

  /** @type {PublicClient["readPage"]} */
  async readPage(type, direction, vertex, { limit, cursor, sinceMs, untilMs, isAscending } = {}) {
    const options = formatOptions({ LIMIT: limit, CURSOR: cursor, SINCE: sinceMs, UNTIL: untilMs });
    if (isAscending) options.push("ASC");
    const command = parseCommand(["EDGE.PAGE", type, direction, vertex, ...options, "PACKED"]);
    const [nextCursor, packed] = await this.#dispatcher.dispatchCommand(command);
    const view = new DataView(packed.buffer, packed.byteOffset, packed.length);
    const neighbors = [];
    for (let offset = 0; offset < packed.length; offset += 8) {
      neighbors.push(view.getBigUint64(offset, true));
    }
    return { nextCursor: nextCursor.toString(), neighbors };
  }

  close() {
    return this.#dispatcher.close();
  }
}
