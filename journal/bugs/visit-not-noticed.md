# A laptop that moved to a nearby site kept reading over the WAN

Found by CI: `peers_learn_addresses_visits_and_reachability` failed once at a load average of 140, with the whole file on the WAN. On one core with 4 busy loops it failed so in 2 of 7 runs.

**Cause.** A laptop searches for its site when its addresses or the set of its servers with a LAN's round trip change, and otherwise after up to 120 s. In the test it keeps its
address, and redials its home servers at their public addresses, under 10 ms away. If its check missed the short stall in between, nothing had changed. The test passed only because
the periodic search at 15 s usually followed the move. Under load the move came just after that search.

**Fix.** The addresses of those connections are part of the compared state.

**Test.** That test now moves the laptop between two periodic searches. It then failed in 2 of 2 runs without the fix, with no load.

In one of the 7 starved runs another read put 1.1 MB, one chunk, on the WAN, against a limit of 1 MiB. That fits a hedge after a stall of 500 ms, and was not isolated.
