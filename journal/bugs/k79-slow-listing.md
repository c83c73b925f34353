# A laptop on a slow link showed an old listing, or none (K79)

**Found by** model-run independent testing, at 256 kbit/s with 300 new files.

**Cause.** A page of up to 256 KiB was requested from three servers at once, and could not arrive within the timeout. The probes timed out in the queue behind it, so the laptop took itself for offline.

**Fix.** A page that takes over 2 s is requested again in pages of 16 heads from one server, which grow while they are fast. Each page is progress. A laptop that still receives bytes from a server is not offline,
nor is one whose polls have not failed, for the first 3 s of a page.

**Rejected.** Extending the timeout while any bytes arrive would count the replies to probes, and a listing without a quorum would never end.

**Cost.** The first slow listing wastes 2 s. In the first 5 s of a disconnection, a `local` listing waits about 3.5 s instead of 1.75 s for its stored heads.

**Test.** `laptop_lists_a_directory_whose_heads_take_longer_than_the_timeout_to_arrive`.
