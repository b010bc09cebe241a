import { createCluster } from "redis";
import { isTuned, seeds, serveRequests } from "./driver.ts";

const tunedOptions = {
  topologyRefreshOnReconnectionAttemptStrategy: 100,
  defaults: {
    pingInterval: 500,
    socket: { socketTimeout: 2000, connectTimeout: 2000, reconnectStrategy: 100 },
  },
};

const cluster = createCluster({
  rootNodes: seeds.map((socket) => ({ socket })),
  useReplicas: true,
  ...(isTuned ? tunedOptions : {}),
});
cluster.on("error", (error: Error) => console.error(error.message));
await cluster.connect();

await serveRequests((command, operands, key, isRead) => cluster.sendCommand(key, isRead, [command, ...operands]));
