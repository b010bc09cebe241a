// An in-memory substitute for the package tigerbeetle-node. The first replica address selects a defect.
const statuses = { created: 1, exists: 2, exceeds_credits: 3, 3: "exceeds_credits" };
exports.CreateAccountStatus = exports.CreateTransferStatus = statuses;

exports.createClient = ({ replica_addresses: [defect] }) => {
  const accounts = new Map();
  const transferIds = new Set();
  const createAccount = (account) => {
    accounts.set(account.id, account);
    return { status: statuses.created };
  };
  const createTransfer = (transfer) => {
    if (defect === "declines") return { status: statuses.exceeds_credits };
    if (transferIds.has(transfer.id) && defect !== "repeats") return { status: statuses.exists };
    transferIds.add(transfer.id);
    accounts.get(transfer.debit_account_id).debits_posted += transfer.amount;
    if (defect !== "loses-credits") accounts.get(transfer.credit_account_id).credits_posted += transfer.amount;
    return { status: statuses.created };
  };
  return {
    createAccounts: async (events) => events.map(createAccount),
    createTransfers: async (events) => events.map(createTransfer),
    lookupAccounts: async (ids) => ids.map((id) => accounts.get(id)),
  };
};
