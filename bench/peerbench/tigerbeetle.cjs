// One session of TigerBeetle's official Node.js client, driven by tigerbeetle.go, which defines the messages.
const { createClient, CreateAccountStatus, CreateTransferStatus } = require("tigerbeetle-node");

const headerSize = 12;
const eventSize = 32;
const client = createClient({ cluster_id: 1n, replica_addresses: process.argv.slice(1) });

const readId = (view, offset) => (view.getBigUint64(offset + 8, true) << 64n) | view.getBigUint64(offset, true);

const readAccount = (view, offset) => ({
  id: readId(view, offset), debits_pending: 0n, debits_posted: 0n, credits_pending: 0n, credits_posted: 0n,
  user_data_128: 0n, user_data_64: 0n, user_data_32: 0, reserved: 0, ledger: 1, code: 1, flags: 0, timestamp: 0n,
});

const readTransfer = (view, offset) => ({
  id: readId(view, offset),
  debit_account_id: BigInt(view.getUint32(offset + 16, true)),
  credit_account_id: BigInt(view.getUint32(offset + 20, true)),
  amount: view.getBigUint64(offset + 24, true),
  pending_id: 0n, user_data_128: 0n, user_data_64: 0n, user_data_32: 0, timeout: 0, ledger: 1, code: 1, flags: 0, timestamp: 0n,
});

// Returns a function that maps a result to the number of objects that it created.
const countCreated = (statuses) => ({ status }) => {
  if (status === statuses.created) return 1n;
  if (status === statuses.exists) return 0n;
  throw new Error(`status=${statuses[status]}, expected created or exists`);
};

const operations = [
  { readEvent: readAccount, submit: client.createAccounts, getValue: countCreated(CreateAccountStatus) },
  { readEvent: readTransfer, submit: client.createTransfers, getValue: countCreated(CreateTransferStatus) },
  { readEvent: readId, submit: client.lookupAccounts, getValue: (account) => account.credits_posted - account.debits_posted },
];

// An error ends the process as an unhandled rejection.
async function serveRequest(request) {
  const view = new DataView(request.buffer, request.byteOffset, request.length);
  const { readEvent, submit, getValue } = operations[view.getUint32(0, true)];
  const events = [];
  for (let offset = headerSize; offset < request.length; offset += eventSize) events.push(readEvent(view, offset));
  const values = BigInt64Array.from((await submit(events)).map(getValue));
  const header = Uint32Array.of(view.getUint32(0, true), view.getUint32(4, true), values.length);
  process.stdout.write(Buffer.concat([Buffer.from(header.buffer), Buffer.from(values.buffer)]));
}

let input = Buffer.alloc(0);
process.stdin.on("end", () => process.exit());
process.stdin.on("data", (chunk) => {
  input = Buffer.concat([input, chunk]);
  while (input.length >= headerSize) {
    const size = headerSize + eventSize * input.readUInt32LE(8);
    if (input.length < size) return;
    serveRequest(input.subarray(0, size));
    input = input.subarray(size);
  }
});
