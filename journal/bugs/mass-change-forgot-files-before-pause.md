# A pause of a minute dropped files from a mass change

Found by model-run independent testing.

**Symptom.** 180 overwrites in 70 s gave no report, and the command of a later report left 90 files encrypted.

**Cause.** A pause of 60 s cleared a series below the threshold, so that `--since` would exclude earlier work.

**Fix.** Only the window of 10 minutes ends it, as the docs say.

**Cost.** The suggested `--since` includes the member's ordinary saves of up to 10 minutes before the report. The servers cannot tell those from a slow start.

**Test.** `pause_within_the_window_does_not_end_a_series`. The earlier work in `mass_change_excludes_earlier_work_and_its_restore` now precedes the window.
