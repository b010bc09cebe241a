# Refused payments and payments with a fee backed up their channel

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** A channel finished 1,500 requests with two legs a second, and then filled. After 30 s of 20,000 payments a second to a frozen account, the payee's shard took up to 1.8 s for its own payments, and elected repeatedly.
- **Cause:** A settlement acted on 32 rejections or legs, and a channel has one in progress. Each receipt listed all unsettled rejections, up to 550,000, which the destination read for each delivery.
- **Fix:** A settlement takes up to 512 steps, within [its budget](../step-budget.md). The source delivers nothing while 2,048 rejections await their refunds.
  A shorter list in the receipt would not do, because the source compares the hash of all of them. Several settlements in progress would occupy the executor just as long, and their results could overtake each other.
- **Test:** `TestReceiptsListFewRejections`, and the mutant `limit-of-receipts`. Only the tester's two scripts, which pass now, check the rate.
  In one run on four cores of a busy machine, 3,700 of 5,000 requests a second got `ok`, none `pending`, and the rest were refused for an overload. No other number of steps was measured.
- **Cost:** One settlement of a backlog can occupy the executor 16 times as long, which matters if its accounts are not in memory.
