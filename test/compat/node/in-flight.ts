// For each line of input, sends commands until the library has left its primary, and prints whether it has dropped one.
// See test/compat/knownissues_test.go.

import { createInterface } from "node:readline";
import { setImmediate } from "node:timers/promises";
import { createCluster, DisconnectsClientError } from "redis";

const cluster = createCluster({ rootNodes: process.argv.slice(2).map((address) => ({ url: `redis://${address}` })) });
cluster.on("error", (error: Error) => console.error(error.message));
await cluster.connect();
console.log("connected");

for await (const _ of createInterface({ input: process.stdin })) {
  const formerAddress = cluster.masters[0]?.address;
  const results: Promise<boolean>[] = [];
  while (cluster.masters[0]?.address === formerAddress) {
    results.push(cluster.get("key").then(() => false, (error: unknown) => error instanceof DisconnectsClientError));
    // The next command follows the library's write of this one, so one is unanswered whenever the event loop reads a socket.
    await new Promise((resolve) => process.nextTick(resolve));
    await setImmediate();
  }
  console.log((await Promise.all(results)).includes(true) ? "dropped" : "answered");
}
process.exit(0);
