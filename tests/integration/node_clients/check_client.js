// Uses a cluster through an unmodified Node.js client. test_node_clients.py prepends the snippets of
// the documents, which define createConnection and startRenewal.
// Arguments: {ioredis|node-redis|node-redis-resp3} SCENARIO PORT TYPE
import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

const [libraryName, scenarioName, port, edgeType] = process.argv.slice(1);
const url = `redis://127.0.0.1:${port}`;
const protocol = libraryName.endsWith("resp3") ? { RESP: 3 } : {};
const hubId = (2n ** 64n - 1n).toString();
const followerIds = Array.from({ length: 250 }, (_, index) =>
  (2n ** 63n + BigInt(index)).toString(),
);

async function sendTransaction(...command) {
  const isIoredis = libraryName === "ioredis";
  const client = isIoredis ? new Redis(url) : await createClient({ url, ...protocol }).connect();
  const transaction = isIoredis ? client.multi().call(...command) : client.multi().addCommand(command);
  return transaction.exec().finally(async () => {
    assert.equal(await client.echo("after the transaction"), "after the transaction");
    await client.quit();
  });
}

async function addFollowers() {
  const replies = await Promise.all(
    followerIds.map((id, index) => sendCommand("EDGE.ADD", edgeType, id, hubId, "TIME", index)),
  );
  assert.deepEqual(new Set(replies), new Set([1]));
}

async function scanFollowers(cursor = "0") {
  const ids = [];
  do {
    const reply = await sendCommand("EDGE.PAGE", edgeType, "IN", hubId, "CURSOR", cursor);
    cursor = reply[0];
    ids.push(...reply[1]);
  } while (cursor !== "0");
  return ids;
}

async function checkCommands() {
  const [oldestId, secondId] = followerIds;
  await addFollowers();
  assert.deepEqual((await scanFollowers()).reverse(), followerIds);
  assert.deepEqual(await sendCommand("EDGE.PAGE", edgeType, "OUT", oldestId), ["0", [hubId]]);
  assert.equal(await sendCommand("EDGE.ADD", edgeType, secondId, hubId, "PROPS", "näh"), 0);
  assert.deepEqual(await sendCommand("EDGE.GET", edgeType, secondId, hubId), [1, "näh"]);
  assert.equal(await sendCommand("EDGE.REMOVE", edgeType, oldestId, hubId), 1);
  assert.equal(await sendCommand("EDGE.GET", edgeType, oldestId, hubId), null);
  assert.equal(await sendCommand("EDGE.DEGREE", edgeType, "IN", hubId), followerIds.length - 1);
  await assert.rejects(sendCommand("EDGE.ADD", edgeType, "-1", hubId), /ERR .*-1/);
  const transaction = sendTransaction("EDGE.ADD", edgeType, oldestId, hubId);
  await assert.rejects(transaction, /transactions are not supported/);
  assert.equal(await sendCommand("EDGE.GET", edgeType, oldestId, hubId), null);
}

// Keeps writing while the test restarts the node, and continues a scan from before the restart.
async function checkFailover() {
  await addFollowers();
  const [cursor, firstPage] = await sendCommand("EDGE.PAGE", edgeType, "IN", hubId);
  let hasRestarted = false;
  process.stdin.once("data", () => (hasRestarted = true));
  console.log("scan started");
  let acknowledgedCount = 0;
  for (let remainingCount = 20; remainingCount > 0; ) {
    try {
      await sendCommand("EDGE.ADD", edgeType, hubId, acknowledgedCount);
      acknowledgedCount++;
      if (hasRestarted) remainingCount--;
    } catch (error) {
      assert.doesNotMatch(error.message, /^ERR/);
      await sleep(100);
    }
  }
  assert.equal(await sendCommand("EDGE.DEGREE", edgeType, "OUT", hubId), acknowledgedCount);
  const remainingIds = await scanFollowers(cursor);
  assert.deepEqual([...firstPage, ...remainingIds].reverse(), followerIds);
}

// The test pauses the node before the first line of input, and resumes it before the second.
async function checkPause() {
  console.log("connected");
  await once(process.stdin, "data");
  await assert.rejects(sendCommand("EDGE.ADD", edgeType, 1, 2));
  console.log("timed out");
  await once(process.stdin, "data");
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
      assert.equal(await sendCommand("EDGE.ADD", edgeType, edgeCount++, process.pid), 1);
      if (pauseMs > 0) await sleep(pauseMs);
    }
  };
  await Promise.all(Array.from({ length: workerCount }, runWorker));
  assert.equal(await sendCommand("EDGE.DEGREE", edgeType, "IN", process.pid), edgeCount);
}

async function checkBusyWriter() {
  startRenewal();
  await addEdgesUntilInput(4, 0);
}

// Sends dependent writes without waiting for their replies, across many renewals.
async function checkRenewalOrder() {
  let isFinished = false;
  const runRenewals = async () => {
    for (let index = 0; index < 20; index++) await connection.renew().then(() => sleep(20));
    isFinished = true;
  };
  const runWorker = async (_, source) => {
    while (!isFinished) {
      const addition = sendCommand("EDGE.ADD", edgeType, source, source);
      await sleep(source % 3);
      const removal = sendCommand("EDGE.REMOVE", edgeType, source, source);
      assert.deepEqual(await Promise.all([addition, removal]), [1, 1]);
    }
  };
  await Promise.all([runRenewals(), ...Array.from({ length: 20 }, runWorker)]);
}

// The test interrupts the traffic after the first line of output, and restores it after the second.
// Each reply must belong to its command, and each command must end before a later timer of 7 s.
async function checkOutage() {
  let isRestored = false;
  process.stdin.once("data", () => (isRestored = true));
  console.log("connected");
  let commandCount = 0;
  let outageTimer;
  const runWorker = async (_, index) => {
    for (let remainingCount = 50; remainingCount > 0; await sleep(index)) {
      const text = `command ${commandCount++}`;
      const outcome = sendCommand("ECHO", text).catch((error) => error);
      const timer = setTimeout(() => assert.fail(`${text} is pending after 7 s`), 7000);
      const reply = await outcome;
      clearTimeout(timer);
      if (reply instanceof Error) {
        outageTimer ??= setTimeout(() => console.log("timed out"), 14_000);
        continue;
      }
      assert.equal(reply, text);
      if (isRestored) remainingCount--;
    }
  };
  await Promise.all(Array.from({ length: 20 }, runWorker));
}

async function checkOutageWithRenewal() {
  startRenewal();
  await checkOutage();
}

// The test restarts the node before the line of input.
async function checkIdleRestart() {
  console.log("connected");
  await once(process.stdin, "data");
  assert.equal(await sendCommand("EDGE.ADD", edgeType, 1, 2), 1);
}

// The test delays each reply to ECHO by 4 s. The second command waits in the client for the first.
async function checkSlowReplies(runBetweenCommands) {
  const firstReply = sendCommand("ECHO", "delayed 1");
  await sleep(100);
  await runBetweenCommands();
  const replies = await Promise.all([firstReply, sendCommand("ECHO", "delayed 2")]);
  assert.deepEqual(replies, ["delayed 1", "delayed 2"]);
}

// The test delivers these replies in parts, over more than 6 s.
async function checkSlowPipeline() {
  const texts = Array.from({ length: 8 }, (_, index) => `paced ${index}`.padEnd(1 << 20));
  assert.deepEqual(await Promise.all(texts.map((text) => sendCommand("ECHO", text))), texts);
}

// The test withholds the reply. node-redis rejects the other commands without sending them.
async function checkInvalidCommands() {
  const timer = setInterval(() => connection.sendCommand("ECHO", undefined).catch(() => {}), 1000);
  await assert.rejects(sendCommand("ECHO", "withheld"), /no reply/);
  clearInterval(timer);
}

const scenarios = {
  "slow-pipeline": checkSlowPipeline,
  "invalid-commands": checkInvalidCommands,
  "slow-replies": () => checkSlowReplies(() => {}),
  "slow-replies-with-renewal": () => checkSlowReplies(connection.renew),
  commands: checkCommands,
  failover: checkFailover,
  pause: checkPause,
  outage: checkOutage,
  "outage-with-renewal": checkOutageWithRenewal,
  "renewal-order": checkRenewalOrder,
  "idle-restart": checkIdleRestart,
  "paced-writer": () => addEdgesUntilInput(1, 100),
  "busy-writer": checkBusyWriter,
};
const connection = createConnection({ host: "127.0.0.1", port: Number(port), ...protocol });
const sendCommand = (...command) => connection.sendCommand(...command.map(String));
assert.equal(await sendCommand("PING"), "PONG");
await scenarios[scenarioName]();
await connection.close();
console.log("passed");
