# The Windows program crashed Wine at its exit (K62)

**Found by** CI: `lock locked.txt --ttl 60s -- cmd /c exit 42` ended with 139 under Wine 8.0.

**Cause.** A command told Tokio's threads to stop, and exited without waiting for them. Wine can crash if a process exits while its threads end or start; a C
program showed that too.

**Fix.** On Windows, `shut_down_runtime` joins the threads, for at most 2 s. CI also installs `wine64-preloader`, without which Wine itself fails about 1 start in 16,000.

| That command against six servers, on a loaded machine | Runs | Exit code 139 |
| --- | ---: | ---: |
| Before, without the preloader | 1,000 | 2 |
| Before, with the preloader | 2,100 | 2 |
| After, with the preloader | 3,000 | 0 |

At the earlier rate, 3,000 clean runs have a probability of about 2%.

**Cost.** A Windows process that is interrupted while a thread is blocked exits up to 2 s later.

**Test.** `tests/laptop/test.sh` has the command. No deterministic test shows the race.
