# A test of patches counted a hedged copy

Found by CI: `patched_version_survives_the_loss_of_its_writer_and_two_holders` sent 1,831,176 bytes, against a limit of 1,800,000.

**Cause.** The test was wrong. Its limit covered the first version of 300 KB and 12 patches. The patches took their usual 31 KB, but the first version had 6 copies instead of 5.
If a voter leaves a ping unanswered for 15 ms, the writer also sends a copy to a second server of its own site, so that a paused server costs no round trip. Busy loops did not
reproduce that in over 40 runs. Pausing 4 servers for 60 ms did: 10 of 18 saves had 6 copies, against 0 of 18 without the pause.

**Replacement.** The first version may go to each of the 6 servers once. All 12 patches, counted from the return of that save, must together be smaller than one copy, however few copies the first version had. That is the old limit
for 5 copies, and stricter for fewer.

The first limit of 1,800,000 bytes applies too. One copy is exempt from it only if the first version had six, and `meshdrive_late_receipts_total` shows that the writer hedged during that save.
