# A command waited for ever in the body of a reply

Found by model-run independent testing.

**Symptom.** A peer or proxy that stopped after the headers of a JSON reply blocked the caller.

**Cause.** Only the wait for the status line had a limit.

**Fix.** Each read of the body has the call's timeout, and at least 10 s.

**Cost.** None.

**Test.** `reply_that_stops_in_its_body_is_an_error`.
