# A second handle published a killed program's partial overwrite

Model-run independent testing found it. `touch` during the overwrite saved it, and so did an idle appender if the killed program had used `a+` and `ftruncate`.

**Cause.** The `close` of any opener saved the shared draft, and a handle with `O_APPEND` was assumed never to overwrite.

**Fix.** Each handle records whether it has overwritten. One without a change leaves another handle's overwrite to that handle.

**Test.** `second_handle_does_not_save_the_overwrite_of_a_killed_program`.
