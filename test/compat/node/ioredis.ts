import { Cluster, type ClusterOptions } from "ioredis";
import { isTuned, seeds, serveRequests } from "./driver.ts";

const tunedOptions: ClusterOptions = {
  slotsRefreshInterval: 1000,
  redisOptions: { socketTimeout: 2000, connectTimeout: 2000 },
};

const cluster = new Cluster(seeds, { scaleReads: "slave", ...(isTuned ? tunedOptions : {}) });
cluster.on("error", (error: Error) => console.error(error.message));

await serveRequests((command, operands) => cluster.call(command.toLowerCase(), operands));
