# A call took over 120 s after healing (K63)

**Found by** CI: simulator seed 15289 failed `Recovery`. A time limit of 60 s let the machine's speed decide whether that seed ran.

**Cause.** The receipts for 2 MB were lost while their holders answered pings. The save counted that as transit, for 120 s, although its uplink was idle.
[early-lease.md](early-lease.md#calls-that-took-over-120-s-after-healing) has the two wrong guesses.

**Fix.** On an idle uplink the allowance is at most 60 s. CI has no time limit for the simulator, and runs all 20,000 seeds.

**Test.** `lost_receipts_on_an_idle_uplink_fail_the_save_within_the_transit_timeout` scripts that loss, and takes 130 s of simulated time without the fix.
The seed itself would be no regression test, because every change of the protocol gives it another schedule.
