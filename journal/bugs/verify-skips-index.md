# `verify` passed a replica that lacked a payment

**Found by** a tester, which is a model. With one bit of a pointer's hash changed under a valid CRC, the voter could not find the payment, and `verify` exited 0. After a switchover the retry paid twice.

**Cause.** The checksum summed the record files. It never compared them with the pointers, filters and key bounds through which a lookup finds a record.

**Fix.** The same scan [checks the index](../verify-index-check.md) against the data. A contradiction fails the checksum and marks the storage as damaged.

**Tests.** `TestChecksumFailsIfALookupMissesARecord` has eight kinds of damage, each of which hides a record and passed before.

**Cost.** About twice the processor time for the storage's checksum, and a second read of the runs. No format or checksum changes.
