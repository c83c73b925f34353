# sync published an excluded directory

**Found by** model-run independent testing.

**How it showed.** A colleague's rename of its parent took it out of `--exclude`. The command that a pause printed lacked `--exclude`. An absolute path excluded nothing.

**Cause.** An exclusion was only a relative path.

**Fix.** The state keeps the local identity of each excluded entry while its option is given. Under another path it is refused with a message. Printed commands have the options, and an absolute path below `LOCAL` counts.

**Cost.** After such a rename the user has to change the option.

**Test.** `excluded_directory_stays_private_after_a_rename_and_in_the_printed_command` in `tests/cli/sync_passes.rs`.
