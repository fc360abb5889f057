// Uses a cluster through an unmodified Node.js client. Run by the Python tests.
// Usage: node check_client.js {ioredis|node-redis|node-redis-resp3} SCENARIO PORT TYPE
import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createClient } from "redis";

const [libraryName, scenarioName, port, edgeType] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;
const hubId = (2n ** 64n - 1n).toString();
const followerIds = Array.from({ length: 250 }, (_, index) =>
  (2n ** 63n + BigInt(index)).toString(),
);

// The settings of docs/clients.md.
function createIoredisClient() {
  const settings = { socketTimeout: 6000, connectTimeout: 2000, maxRetriesPerRequest: 0 };
  return new Redis(url, { ...settings, lazyConnect: true });
}

async function sendWithTimeout(client, command) {
  const timer = setTimeout(() => {
    client.destroy();
    client.connect().catch(() => {});
  }, 6000);
  return client.sendCommand(command).finally(() => clearTimeout(timer));
}

async function connectClient() {
  const isIoredis = libraryName === "ioredis";
  const client = isIoredis
    ? createIoredisClient()
    : createClient({ url, RESP: libraryName.endsWith("resp3") ? 3 : 2 });
  const connection = {
    readyCount: 0,
    sendCommand: (...command) =>
      isIoredis ? client.call(...command) : sendWithTimeout(client, command.map(String)),
    sendTransaction: (...command) =>
      (isIoredis ? client.multi().call(...command) : client.multi().addCommand(command)).exec(),
    close: () => (isIoredis ? client.quit() : client.close()),
  };
  client.on("ready", () => connection.readyCount++);
  client.on("error", (error) => console.error(`connection error: ${error.message}`));
  await client.connect();
  return connection;
}

async function addFollowers({ sendCommand }) {
  const replies = await Promise.all(
    followerIds.map((id, index) => sendCommand("EDGE.ADD", edgeType, id, hubId, "TIME", index)),
  );
  assert.deepEqual(new Set(replies), new Set([1]));
}

async function scanFollowers({ sendCommand }, cursor = "0") {
  const ids = [];
  do {
    const reply = await sendCommand("EDGE.PAGE", edgeType, "IN", hubId, "CURSOR", cursor);
    cursor = reply[0];
    ids.push(...reply[1]);
  } while (cursor !== "0");
  return ids;
}

async function checkCommands(connection) {
  const { sendCommand } = connection;
  const [oldestId, secondId] = followerIds;
  await addFollowers(connection);
  assert.deepEqual((await scanFollowers(connection)).reverse(), followerIds);
  assert.deepEqual(await sendCommand("EDGE.PAGE", edgeType, "OUT", oldestId), ["0", [hubId]]);
  assert.equal(await sendCommand("EDGE.ADD", edgeType, secondId, hubId, "PROPS", "näh"), 0);
  assert.deepEqual(await sendCommand("EDGE.GET", edgeType, secondId, hubId), [1, "näh"]);
  assert.equal(await sendCommand("EDGE.REMOVE", edgeType, oldestId, hubId), 1);
  assert.equal(await sendCommand("EDGE.GET", edgeType, oldestId, hubId), null);
  assert.equal(await sendCommand("EDGE.DEGREE", edgeType, "IN", hubId), followerIds.length - 1);
  await assert.rejects(sendCommand("EDGE.ADD", edgeType, "-1", hubId), /ERR .*-1/);
  const transaction = connection.sendTransaction("EDGE.ADD", edgeType, oldestId, hubId);
  await assert.rejects(transaction, /transactions are not supported/);
  assert.equal(await sendCommand("EDGE.GET", edgeType, oldestId, hubId), null);
}

// Keeps writing while the test restarts the node, and continues a scan from before the restart.
async function checkFailover(connection) {
  const { sendCommand } = connection;
  await addFollowers(connection);
  const [cursor, firstPage] = await sendCommand("EDGE.PAGE", edgeType, "IN", hubId);
  console.log("scan started");
  let acknowledgedCount = 0;
  for (let remainingCount = 20; remainingCount > 0; ) {
    try {
      await sendCommand("EDGE.ADD", edgeType, hubId, acknowledgedCount);
      acknowledgedCount++;
      if (connection.readyCount > 1) remainingCount--;
    } catch (error) {
      assert.doesNotMatch(error.message, /^ERR/);
      await sleep(100);
    }
  }
  assert.equal(await sendCommand("EDGE.DEGREE", edgeType, "OUT", hubId), acknowledgedCount);
  const remainingIds = await scanFollowers(connection, cursor);
  assert.deepEqual([...firstPage, ...remainingIds].reverse(), followerIds);
}

// The test pauses the node before the first line of input, and resumes it before the second.
async function checkPause(connection) {
  const { sendCommand } = connection;
  console.log("connected");
  await once(process.stdin, "data");
  await assert.rejects(sendCommand("EDGE.ADD", edgeType, 1, 2));
  console.log("timed out");
  await once(process.stdin, "data");
  while (connection.readyCount < 2) await sleep(50);
  assert.equal(await sendCommand("EDGE.GET", edgeType, 1, 2), null, "the write was resent");
}

// Adds edges from `workerCount` loops until a line of input arrives. Any error ends the process.
async function addEdgesUntilInput(workerCount, pauseMs) {
  let isStopping = false;
  let edgeCount = 0;
  process.stdin.once("data", () => (isStopping = true));
  console.log("connected");
  const runWorker = async () => {
    while (!isStopping) {
      assert.equal(await connection.sendCommand("EDGE.ADD", edgeType, edgeCount++, process.pid), 1);
      if (pauseMs > 0) await sleep(pauseMs);
    }
  };
  await Promise.all(Array.from({ length: workerCount }, runWorker));
  assert.equal(await connection.sendCommand("EDGE.DEGREE", edgeType, "IN", process.pid), edgeCount);
}

// Renews the connection as docs/deployment.md describes.
async function checkBusyWriter() {
  const isFinished = addEdgesUntilInput(4, 0).then(() => true);
  while (!(await Promise.race([isFinished, sleep(500)]))) {
    const previous = connection;
    connection = await connectClient();
    await previous.close();
  }
}

const scenarios = {
  commands: checkCommands,
  failover: checkFailover,
  pause: checkPause,
  "paced-writer": () => addEdgesUntilInput(1, 100),
  "busy-writer": checkBusyWriter,
};
let connection = await connectClient();
await scenarios[scenarioName](connection);
await connection.close();
console.log("passed");
