// Lets tests/integration/package_driver.py use this package. See that file for the protocol.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, HivegraphError } from "hivegraph";

Date.now = () => 0; // Deadlines must not depend on this process's wall clock.
const client = new Client(JSON.parse(process.argv[2]));

function formatError(error) {
  if (error instanceof HivegraphError) return { error: error.code, message: error.message };
  throw error;
}

function executeCommands(commands) {
  return Promise.all(commands.map((command) => client.execute(...command).catch(formatError)));
}

function startLoad({ commands, worker_count: workerCount, pause_seconds: pauseSeconds }) {
  const rounds = [];
  let isStopping = false;
  let nextNumber = 0;
  const runWorker = async (_, workerIndex) => {
    while (!isStopping) {
      const number = nextNumber++;
      const startTime = performance.now();
      const replies = [];
      for (const command of commands) {
        replies.push(executeCommands([command.map((part) => (part === "#" ? number : part))]));
        // A later command can then find another connection than the pending ones.
        if (workerIndex % 2 === 1) await sleep(1);
      }
      const results = (await Promise.all(replies)).flat();
      rounds.push([number, (performance.now() - startTime) / 1000, results]);
      if (pauseSeconds > 0) await sleep(pauseSeconds * 1000);
    }
  };
  const workers = Promise.all(Array.from({ length: workerCount }, runWorker));
  return async () => {
    isStopping = true;
    await workers;
    return rounds;
  };
}

let stopLoad;
const operations = {
  execute: executeCommands,
  start_load: (load) => void (stopLoad = startLoad(load)),
  stop_load: () => stopLoad(),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [name, argument] = JSON.parse(line);
  console.log(JSON.stringify((await operations[name](argument)) ?? null));
}
await client.close();
