# A read of many keys escaped the limit on values

**Found by** a tester (a model). `EXISTS` of 65,535 names of a 4 MiB value used 11 s of processor time, also after its client had gone.

**Cause.** The limit of 32 MiB came from the memory for prefetching, which a read of over 128 arguments skips.

**Fix.** Reads of committed state count the values that they name. That also bounds the work of an abandoned one.

**Test.** `TestReadOfManyKeysHasTheLimitOnValues`.

**Cost.** Reads beyond the documented limit that used to succeed get `OOM`.
