// The parts of the interface that only this package has. Arguments: ADDRESS TYPE
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, tagVertex } from "hivegraph";

const [address, type] = process.argv.slice(2);
const client = new Client({ addresses: [address] });
const hub = 2n ** 64n - 1n;
// Their bytes are not valid UTF-8.
const followers = Array.from({ length: 250 }, (_, index) => 2n ** 63n + BigInt(index));

const additions = followers.map((id, timeMs) => client.addEdge(type, id, hub, { timeMs }));
assert.deepEqual(new Set(await Promise.all(additions)), new Set([true]));
const first = await client.readPage(type, "IN", String(hub), { limit: 200, isAscending: true });
const second = await client.readPage(type, "IN", hub, { cursor: first.nextCursor });
assert.deepEqual([[...first.neighbors, ...second.neighbors], second.nextCursor], [followers, "0"]);
const window = { sinceMs: 3, untilMs: 4 };
assert.deepEqual((await client.readPage(type, "IN", hub, window)).neighbors, [
  followers[4],
  followers[3],
]);
assert.equal(await client.getDegree(type, "IN", hub, window), 2);

const [cursor, packed] = await client.execute("edge.page", type, "IN", hub, "packed", "LIMIT", 1);
assert.deepEqual([typeof cursor, packed.readBigUInt64LE()], ["string", followers.at(-1)]);
assert.equal(
  (await client.execute("EDGE.INDEX", type, followers[0], 0, 1))[1].readBigUInt64LE(),
  hub,
);
assert.ok(Buffer.isBuffer((await client.execute("EDGE.VERTICES", type, "IN", 0))[1]));
assert.ok(Buffer.isBuffer((await client.execute("EDGE.LISTS", "IN", 0))[1]));
const properties = Buffer.from([0xff, 0, 0xfe]);
assert.equal(await client.addEdge(type, followers[1], hub, { properties }), false);
assert.deepEqual(await client.executeBuffer("EDGE.GET", type, followers[1], hub), [1, properties]);
assert.equal(await client.removeEdge(type, followers[1], hub), true);
assert.equal(await client.removeEdge(type, followers[1], hub), false);

const expectRejection = (write, message) => assert.rejects(write, { code: "REJECTED", message });
const guards = [[type, 50, hub]];
await expectRejection(client.addEdge(type, 50, hub, { xx: true }), /XX/);
await expectRejection(client.addEdge(type, 50, 51, { ifEdges: guards }), /IF /);
assert.equal(await client.addEdge(type, 50, hub, { timeMs: 0, maxDegree: 1 }), true);
assert.equal(await client.addEdge(type, 50, hub, { properties, nx: true }), false);
assert.deepEqual(await client.execute("EDGE.GET", type, 50, hub), [0, ""]);
await expectRejection(client.addEdge(type, 50, 51, { unlessEdges: guards }), /UNLESS/);
await expectRejection(client.addEdge(type, 50, 51, { maxDegree: 0 }), /MAXDEGREE/);
await assert.rejects(client.addEdge(type, 50, 51, { unlessEdges: guards[0] }), TypeError);
await expectRejection(client.removeEdge(type, 50, hub, { ifTimeMs: 1 }), /IFTIME/);
assert.equal(await client.removeEdge(type, 50, hub, { ifTimeMs: 0 }), true);

for (const vertex of [2 ** 53, 1.5, undefined, null]) {
  await assert.rejects(client.addEdge(type, vertex, 1), TypeError);
}
for (const vertex of [2 ** 53, -1, 2n ** 64n, ""])
  assert.throws(() => tagVertex(vertex), RangeError);
assert.throws(() => new Client({ addresses: ["db1"] }), /HOST:PORT, got "db1"/);

// A blocked event loop is no failure of the node.
const write = client.addEdge(type, 1, 1);
await sleep(0);
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
assert.equal(await write, true);

const lastWrite = client.addEdge(type, 1, 2);
await client.close();
assert.equal(await lastWrite, true);
await assert.rejects(client.execute("PING"), /the client is closed/);
console.log(JSON.stringify([0, 42, hub].map(tagVertex)));
