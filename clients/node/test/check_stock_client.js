// Uses a cluster through an unmodified client, without this package.
// Arguments: {ioredis|node-redis|node-redis-5|node-redis-5-resp3} {standalone|cluster} PORT TYPE
import assert from "node:assert/strict";
import { Cluster, Redis } from "ioredis";
import { tagVertex } from "hivegraph";

const [library, mode, port, type] = process.argv.slice(2);
const { createClient, createCluster } = await import(library.includes("5") ? "redis-5" : "redis");
const url = `redis://127.0.0.1:${port}`;
const protocol = library.endsWith("resp3") ? { RESP: 3 } : {};
const isIoredis = library === "ioredis";
const isCluster = mode === "cluster";

function createStockClient() {
  if (isIoredis) return isCluster ? new Cluster([url]) : new Redis(url);
  if (!isCluster) return createClient({ url, ...protocol });
  return createCluster({ rootNodes: [{ url }], ...protocol });
}

const client = createStockClient().on("error", () => {});
if (!isIoredis) await client.connect();

function sendCommand(...command) {
  const parts = command.map(String);
  if (isIoredis) return client.call(...parts);
  const key = parts.find((part) => part.startsWith("{"));
  return isCluster ? client.sendCommand(key, false, parts) : client.sendCommand(parts);
}

const hubId = String(2n ** 64n - 1n);
const hub = tagVertex(hubId);
const followerIds = Array.from({ length: 250 }, (_, index) => String(2n ** 63n + BigInt(index)));
const [oldest, second] = followerIds.map(tagVertex);

const replies = await Promise.all(
  followerIds.map((id, index) =>
    sendCommand("EDGE.ADD", type, tagVertex(id), hubId, "TIME", index),
  ),
);
assert.deepEqual(new Set(replies), new Set([1]));
const [cursor, firstIds] = await sendCommand("EDGE.PAGE", type, "IN", hub, "LIMIT", 200);
const [lastCursor, lastIds] = await sendCommand("EDGE.PAGE", type, "IN", hub, "CURSOR", cursor);
assert.deepEqual([lastCursor, [...firstIds, ...lastIds].reverse()], ["0", followerIds]);
assert.equal(await sendCommand("EDGE.ADD", type, second, hubId, "PROPS", "näh"), 0);
assert.deepEqual(await sendCommand("EDGE.GET", type, second, hubId), [1, "näh"]);
assert.equal(await sendCommand("EDGE.REMOVE", type, oldest, hubId), 1);
await assert.rejects(sendCommand("EDGE.ADD", type, "-1", hubId), /ERR .*-1/);
if (!isCluster) {
  const command = ["EDGE.ADD", type, oldest, hubId];
  const transaction = isIoredis
    ? client.multi().call(...command)
    : client.multi().addCommand(command);
  await assert.rejects(transaction.exec(), /transactions are not supported/);
}
assert.equal(await sendCommand("EDGE.GET", type, oldest, hubId), null);
assert.equal(await sendCommand("EDGE.DEGREE", type, "IN", hub), followerIds.length - 1);
console.log("passed");
process.exit();
