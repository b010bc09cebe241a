package storage

// Hash tables miss the CPU cache on almost every access. Issuing the loads for
// a batch first lets the misses overlap. That loop must do nothing else: a prefetch
// waits for its page table walk, and only the next few hundred instructions run meanwhile.
const prefetchBatchSize = 32
