import { setTimeout } from "node:timers/promises";
import { createCluster } from "redis";
import { type Command, isTuned, seeds, serveRequests, usesReplicas, watchDurationMs } from "./driver.ts";

const tunedOptions = {
  topologyRefreshOnReconnectionAttemptStrategy: 100,
  defaults: {
    pingInterval: 500,
    socket: { socketTimeout: 2000, connectTimeout: 2000, reconnectStrategy: 100 },
  },
};

const cluster = createCluster({
  rootNodes: seeds.map((socket) => ({ socket })),
  useReplicas: usesReplicas,
  ...(isTuned ? tunedOptions : {}),
});
cluster.on("error", (error: Error) => console.error(error.message));
await cluster.connect();

function buildBatch(commands: Command[]) {
  const batch = cluster.multi();
  for (const { name, operands, key, isRead } of commands) batch.addCommand(key, isRead, [name, ...operands]);
  return batch;
}

async function incrementWatched({ key }: Command): Promise<unknown> {
  const client = await cluster.getNodeClientForKey(key);
  await client.watch(key).catch(async (error: unknown) => {
    await cluster.get(key); // Only a command of the cluster client follows MOVED and reloads the topology.
    throw error;
  });
  const value = Number(await client.get(key)) + 1;
  await setTimeout(watchDurationMs);
  await client.multi().set(key, value).exec();
  return value;
}

await serveRequests({
  watch: incrementWatched,
  none: ({ name, operands, key, isRead }) => cluster.sendCommand(key, isRead, [name, ...operands]),
  pipeline: (...commands) => buildBatch(commands).execAsPipeline(),
  transaction: (...commands) => buildBatch(commands).exec(),
});
