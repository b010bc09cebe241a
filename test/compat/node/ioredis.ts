import { setTimeout } from "node:timers/promises";
import { type ChainableCommander, Cluster, type ClusterOptions } from "ioredis";
import { type Command, isTuned, seeds, serveRequests, usesReplicas, watchDurationMs } from "./driver.ts";

const tunedOptions: ClusterOptions = {
  slotsRefreshInterval: 1000,
  redisOptions: { socketTimeout: 2000, connectTimeout: 2000 },
};

const cluster = new Cluster(seeds, { scaleReads: usesReplicas ? "slave" : "master", ...(isTuned ? tunedOptions : {}) });
cluster.on("error", (error: Error) => console.error(error.message));

async function sendBatch(batch: ChainableCommander, commands: Command[]): Promise<unknown> {
  for (const { name, operands } of commands) batch.call(name.toLowerCase(), operands);
  return (await batch.exec())?.map(([error, reply]) => {
    if (error) throw error;
    return reply;
  });
}

async function incrementWatched({ key }: Command): Promise<unknown> {
  await cluster.watch(key);
  const value = Number(await cluster.get(key)) + 1;
  await setTimeout(watchDurationMs);
  return (await cluster.multi().set(key, value).exec()) ? value : "aborted";
}

async function sendUnpipelinedTransaction(...commands: Command[]): Promise<unknown> {
  await cluster.multi({ pipeline: false });
  for (const { name, operands } of commands) await cluster.call(name.toLowerCase(), operands);
  return cluster.exec();
}

await serveRequests({
  unpipelined: sendUnpipelinedTransaction,
  watch: incrementWatched,
  none: ({ name, operands }) => cluster.call(name.toLowerCase(), operands),
  pipeline: (...commands) => sendBatch(cluster.pipeline(), commands),
  transaction: (...commands) => sendBatch(cluster.multi(), commands),
});
