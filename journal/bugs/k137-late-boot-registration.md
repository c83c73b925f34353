# A replacement named a ready server's earlier boot ID

Found by the simulator: home seed 1000039074 at 458644e4 broke `BootIdsAreCurrent`, as two of the seeds in K137 had. That those had the same cause is a guess.

**Cause.** After a power failure, a server that started first sent its registration to acceptors that were still down, and waited 4 s for those calls. It was ready after 1 s, and cut off after 2 s.
The proposer then trusted the registration of its earlier start. The server needed a second catch-up, which two crashes could block.

**Fix.** A pending registration begins again as soon as an acceptor shows a new boot ID.

**Options.** Readiness could wait for the registration, which would make the rule certain. A server of a cut-off home would then never be ready. The proposer could prefer the boot ID that it has seen itself,
but cannot tell which of the two is newer.

**Cost.** Up to 5 more requests for each acceptor that starts during a registration.

**Test.** `acceptor_that_started_before_the_others_votes_after_two_other_crashes`.
