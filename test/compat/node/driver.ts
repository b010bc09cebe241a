// The line protocol that test/compat/library_test.go describes.

import { createInterface } from "node:readline";

export interface Command {
  name: string;
  operands: string[];
  key: string;
  isRead: boolean;
}

type Send = (...commands: Command[]) => Promise<unknown>;

export type Library = Record<"none" | "pipeline" | "transaction" | "watch", Send> & { unpipelined?: Send };

const [settings, ...addresses] = process.argv.slice(2);

export const isTuned = settings === "tuned";

export const usesReplicas = settings !== "primary";

export const watchDurationMs = 5;

export const seeds = addresses.map((address) => {
  const { hostname, port } = new URL(`redis://${address}`);
  return { host: hostname, port: Number(port) };
});

function parseCommand(text: string): Command {
  const [name = "", ...operands] = text.split(" ");
  return { name, operands, key: operands[name.startsWith("FCALL") ? 2 : 0] ?? "", isRead: name === "FCALL_RO" };
}

/** Flattens arrays, and maps into their keys and values. */
function listItems(reply: unknown): unknown[] {
  if (Array.isArray(reply)) return reply.flatMap(listItems);
  return typeof reply === "object" && reply !== null && !(reply instanceof Error) ? listItems(Object.entries(reply)) : [reply];
}

export async function serveRequests(library: Library): Promise<never> {
  for await (const line of createInterface({ input: process.stdin })) {
    const [batching, ...commands] = line.split(";");
    try {
      const reply = await library[batching as keyof Library]?.(...commands.map(parseCommand));
      console.log(`+${listItems(reply).join(" ").replaceAll("\n", "\\n")}`);
    } catch (error) {
      console.log(`-${String(error).replaceAll("\n", " ")}`);
    }
  }
  process.exit(0);
}
