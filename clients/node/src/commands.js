// What the client must know about a command: its slot, and whether it can be sent twice.
import { HivegraphError } from "./errors.js";
import { computeKeySlot, computeVertexSlot } from "./slots.js";

/**
 * @typedef {object} Command
 * @property {string} name
 * @property {(string | Buffer)[]} values The arguments after the name.
 * @property {number | undefined} slot
 * @property {boolean} isRead False for an unknown command, which is therefore never sent twice.
 * @property {boolean} acceptsDeadline
 */

/**
 * The index of the vertex or key that selects the slot, counting the name, or 0 for none.
 * @type {Map<string, number>}
 */
const READ_KEY_INDEXES = new Map(
  [
    "EDGE.VERTICES EDGE.LISTS EDGE.TYPES EDGE.ROUTES KV.SCAN PING ECHO TIME INFO CLUSTER COMMAND" +
      " EDGE.DIGEST CHANGES.CURSORS CHANGES.READ CHANGES.INFO",
    "KV.GET",
    "EDGE.GET EDGE.INDEX",
    "EDGE.PAGE EDGE.EXISTS EDGE.HASLINK EDGE.DEGREE EDGE.CURSORS EDGE.INTERSECT EDGE.LOCATE",
    "EDGE.MERGE",
  ].flatMap((names, index) => names.split(" ").map((name) => [name, index])),
);
// That index, and the length of the command without options. DEADLINE must follow those arguments.
const WRITE_LAYOUTS = new Map([
  ["EDGE.ADD", [2, 4]],
  ["EDGE.REMOVE", [2, 4]],
  ["EDGE.REPAIR", [2, 5]],
  ["EDGE.ADDMANY", [0, 3]],
  ["KV.PUT", [1, 3]],
  ["KV.DELETE", [1, 2]],
  ["KV.CAS", [1, 4]],
]);
const SESSION_COMMANDS = new Set(["AUTH", "HELLO", "MULTI", "QUIT"]);
const PACKED_COMMANDS = new Set(["EDGE.VERTICES", "EDGE.LISTS", "EDGE.INDEX", "EDGE.DIGEST"]);

/** @param {unknown} argument */
function encodeArgument(argument) {
  if (typeof argument === "string" || Buffer.isBuffer(argument)) return argument;
  if (typeof argument === "bigint" || Number.isSafeInteger(argument)) return String(argument);
  throw new TypeError(
    `an argument must be a string, Buffer, bigint or safe integer, got ${String(argument)}`,
  );
}

/**
 * @param {string} name
 * @param {string | Buffer} key
 */
function computeSlot(name, key) {
  if (name.startsWith("KV.")) return computeKeySlot(key); // It only keeps a key's commands in order.
  const digits = /^(?:\{[^}]*\})?(\d+)$/.exec(key.toString())?.[1];
  return digits === undefined ? undefined : computeVertexSlot(BigInt(digits));
}

/**
 * @param {unknown[]} parts
 * @returns {Command}
 */
export function parseCommand(parts) {
  const name = encodeArgument(parts[0]).toString().toUpperCase();
  if (SESSION_COMMANDS.has(name)) {
    throw new HivegraphError(`ERR ${name} would change a connection that other commands use`);
  }
  const values = parts.slice(1).map(encodeArgument);
  const layout = WRITE_LAYOUTS.get(name);
  const key = values[(layout?.[0] ?? READ_KEY_INDEXES.get(name) ?? 0) - 1];
  return {
    name,
    values,
    slot: key === undefined ? undefined : computeSlot(name, key),
    isRead: READ_KEY_INDEXES.has(name),
    acceptsDeadline: layout !== undefined && parts.length >= layout[1],
  };
}

/**
 * @param {import("../types.js").Reply} reply
 * @returns {import("../types.js").Reply}
 */
function decodeStrings(reply) {
  if (Array.isArray(reply)) return reply.map(decodeStrings);
  return Buffer.isBuffer(reply) ? reply.toString() : reply;
}

/**
 * Decodes the strings of `reply`, except for packed integers.
 * @param {Command} command
 * @param {any} reply
 */
export function decodeReply({ name, values }, reply) {
  const isPacked =
    name === "EDGE.PAGE"
      ? values.slice(3).some((value) => value.toString().toUpperCase() === "PACKED")
      : PACKED_COMMANDS.has(name);
  return isPacked ? [reply[0].toString(), reply[1]] : decodeStrings(reply);
}
