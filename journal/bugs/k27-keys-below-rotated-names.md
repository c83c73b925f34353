# A keyed creation applied twice, and keyed writes grew slow, below a much-rotated name (K27)

**Found by** model-run independent testing. After 365 runs of `mv staging job-N`, 50 saves in `staging` took 8 s. A proposal that was delayed for over 16 rotations could be saved beside its retry.

**Cause.** A retry searched every former directory of its path, and skipped the barrier in the older empty logs to bound its commits.

**Fix.** Only the first 4 directories of a name are searched, always with a barrier. A call that meets a name with that many first registers its directory in an internal log of its key, and searches
the directories that earlier calls have registered. If it finds one, it confirms its path again, because that call may be the later one.

**Rejected.** One such log for each path would make the appends to a hot file take turns there.

**Cost.** A keyed write below such a name commits one more record, which every server keeps. A call of an earlier release has no registration. Independent testing showed its retry applying twice after the upgrade
and a rotation, so the 3 newest directories of a name are searched too. That covers two rotations between the calls.

**Tests.** `creation_applies_once_although_its_proposal_is_delayed_for_many_rotations`, `retry_finds_its_result_in_any_of_many_former_directories`.
