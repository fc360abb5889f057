// The slot of a vertex or key, which selects the node that a command goes to.

export const SLOT_COUNT = 1 << 14;
const TAG_CHARACTERS = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

/** @type {string[]} */
const slotTags = [];

/**
 * Returns the top 14 bits of SplitMix64's finalizer, whose last step cannot change them.
 * @param {bigint} vertex
 */
export function computeVertexSlot(vertex) {
  const value = BigInt.asUintN(64, (vertex ^ (vertex >> 30n)) * 0xbf58476d1ce4e5b9n);
  return Number(BigInt.asUintN(64, (value ^ (value >> 27n)) * 0x94d049bb133111ebn) >> 50n);
}

/**
 * Returns CRC-16/XMODEM modulo the slot count.
 * @param {string | Buffer} key
 */
export function computeKeySlot(key) {
  let crc = 0;
  for (const byte of typeof key === "string" ? Buffer.from(key) : key) {
    crc ^= byte << 8;
    for (let bit = 0; bit < 8; bit++) crc = ((crc << 1) ^ (crc & 0x8000 ? 0x1021 : 0)) & 0xffff;
  }
  return crc % SLOT_COUNT;
}

/** @type {typeof import("../types.js").tagVertex} */
export function tagVertex(vertex) {
  const isExact = typeof vertex !== "number" || Number.isSafeInteger(vertex);
  if (!isExact || !/^\d+$/.test(String(vertex)) || BigInt(vertex) >> 64n !== 0n) {
    throw new RangeError(`vertex must be an exact unsigned 64-bit integer, got ${vertex}`);
  }
  if (slotTags.length === 0) {
    const characters = [...TAG_CHARACTERS];
    const pairs = characters.flatMap((first) => characters.map((second) => first + second));
    for (const pair of pairs) {
      for (const last of characters) slotTags[computeKeySlot(pair + last)] = pair + last;
    }
  }
  return `{${slotTags[computeVertexSlot(BigInt(vertex))]}}${vertex}`;
}
