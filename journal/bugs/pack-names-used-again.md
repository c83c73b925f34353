# Retiring a disk could overwrite a newer pack

**Found by** model-run independent testing, from the code.

**Symptom.** A disk that was once left out could have a pack with the name of a newer one, which `mv *.pack1 state/chunks` then replaced.
The log also named `state/chunks` for the errors of any disk.

**Cause.** A start numbered new packs from the highest one that still existed.

**Fix.** The index stores a number above those of all removed packs. For names that are in use twice already, the documented command is `mv -u`, and a pack that is replaced anyway is
[verified](holes-in-restored-packs.md) at the next start. An error names the directory of its pack.

**Cost.** None.

**Test.** `name_of_a_removed_pack_is_not_used_again`.
