// The line protocol that test/compat/library_test.go describes.

import { createInterface } from "node:readline";

export type Send = (command: string, operands: string[], key: string, isRead: boolean) => Promise<unknown>;

const [settings, ...addresses] = process.argv.slice(2);

export const isTuned = settings === "tuned";

export const seeds = addresses.map((address) => {
  const { hostname, port } = new URL(`redis://${address}`);
  return { host: hostname, port: Number(port) };
});

export async function serveRequests(send: Send): Promise<never> {
  for await (const line of createInterface({ input: process.stdin })) {
    const [command = "", ...operands] = line.split(" ");
    const key = operands[command.startsWith("FCALL") ? 2 : 0] ?? "";
    try {
      const reply = await send(command, operands, key, command === "FCALL_RO");
      console.log(`+${[reply].flat().join(" ")}`);
    } catch (error) {
      console.log(`-${String(error).replaceAll("\n", " ")}`);
    }
  }
  process.exit(0);
}
