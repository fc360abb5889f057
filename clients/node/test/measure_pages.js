// The Node.js side of benchmarks/run_clients.py, which describes its argument and its output.
import { Client } from "hivegraph";

const run = JSON.parse(process.argv[2]);
const createClient = () => new Client({ addresses: run.addresses, routing: run.routing });
const clients = Array.from({ length: run.is_pipelined ? 1 : run.concurrency }, createClient);
const writeClient = run.has_write_client ? createClient() : clients[0];
const chooseVertex = () => Math.floor(Math.random() * run.vertex_count);

async function measureLatencies(seconds) {
  const latenciesMs = [];
  const endTime = performance.now() + seconds * 1000;
  const readPages = async (_, index) => {
    for (let startTime; (startTime = performance.now()) < endTime;) {
      const page = await clients[index % clients.length].readPage("follow", "OUT", chooseVertex());
      if (page.neighbors.length !== run.degree) throw new Error(`wrong page: ${page.neighbors}`);
      latenciesMs.push(performance.now() - startTime);
    }
  };
  const writeEdges = async () => {
    while (performance.now() < endTime)
      await writeClient.addEdge("like", chooseVertex(), chooseVertex());
  };
  await Promise.all([
    ...Array.from({ length: run.concurrency }, readPages),
    ...Array.from({ length: run.writer_count }, writeEdges),
  ]);
  return latenciesMs;
}

await measureLatencies(1);
console.log("measuring");
const latenciesMs = await measureLatencies(run.seconds);
console.log("finished");
console.log(JSON.stringify(latenciesMs));
await Promise.all([...clients, writeClient].map((client) => client.close()));
