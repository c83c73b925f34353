# A receipt could follow a failed write-back of a reopened pack

Found by a model's reading of the code. No real disk has shown it.

**Cause.** A descriptor that is opened after a failed write-back does not report it. So the objects of a pack that had been closed were read back after its sync. But Linux marks such pages clean and keeps them, so that read
finds the right bytes in the page cache, and the sync writes nothing.

**Fix.** `retain_copies`, through which every object becomes durable, verifies those objects and writes them again in place *before* the sync, through the descriptor that syncs.

Copying them to a new pack was rejected, because it needs their space twice. Dropping the page cache before the read is only advice to the kernel, and differs between platforms.

**Cost.** One more write of those objects. A server keeps 160 packs open, so that concerns the part of an upload beyond about 2 GiB for each holder.

**Test.** `io/store/tests/failed_write_back.rs`, whose pack directory loses the unsynced writes of a closed descriptor.
