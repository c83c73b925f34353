# A `close` spent over 30 s comparing contents

Model-run independent testing found it on the mount, with a binary file that grew by 6 MiB of zeros. The lease was held meanwhile. `put`, `sync` and WebDAV use the same comparison.

**Cause.** For each frequent token, `imara-diff` 0.2.0 scans back to the start of its run, instead of over a window of 100 tokens.

**Fix.** Its maintained fork `gix-imara-diff` has the window. The test's comparison went from 47 s to about 0.1 s, in one run each on a loaded machine.

**Test.** `comparison_of_a_long_run_of_zeros_ends`.
