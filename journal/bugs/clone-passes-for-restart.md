# A clone passed for a restart if its machine id was equal or absent

**Found** by a model that listed what the project's own documents admit. Two empty machine ids were equal, so in a container any block-level copy counted as its original. So did a cloned virtual machine.

**Cause.** `/etc/machine-id` was the only evidence.

**Fix.** The firmware's UUID counts too, where the node may read it. A node without either uses the boot id. That also catches a snapshot that is restored to a new machine. A snapshot or clone with the same ids remains a limit: Linux shows no generation id of a virtual machine to a process, and the serial of a volume is not read.

**Test.** `TestCloneIsToldFromRestart`, with files in memory. No real virtual machine was cloned.

**Cost.** A container without an id needs a confirmation after all voters reboot at once. So does a platform that changes the UUID when it stops a machine.
