# A drive of release 0.3.0 did not open after the upgrade

Found by a model-run tester with the real build of 7a0090e5, and by the black-box case `upgrade_from_release`.

**Symptom.** No peer of a drive with a volume started ("cannot decode RosterChange"). Without a volume, every version saved after the first cold start read as "damaged manifest".
Old laptops said "you are offline", and nothing told them to upgrade. Once those were fixed, a volume's usage and quota omitted all of its old files.

**Cause.** The work after 7a0090e5 took that commit for unreleased. It added two fields to `VolumeChange::Create`, which is in signed roster records, and one to `Lineage`, which is in sealed manifests.
Both are positional. It changed 7 messages under wire protocol 6, and sums a size that old entries have only in their manifests.

**Search.** A script compared the body of every type that derives `Serialize`, and every table number, between 7a0090e5 and 458644e4. 43 differ or have moved. The rest are JSON, messages, appended variants or moved tables with a conversion.
It cannot see a tuple or a type that is encoded through another.

**Fix.**
- Wire protocol 7 and storage format 6, so old peers are told to upgrade, and refuse the new data.
- `StoredChange` and `StoredLineage` encode old values exactly as before, and new ones as appended variants.
- `get_counted_bytes` opens the manifest of an entry without a block count. The first start sums all stored heads of each volume in one batch.

**Rejected.** Rewriting the records at the upgrade: they are signed and hashed. Decoding with a fallback to the old layout: bytes follow both values, so one input can decode both ways.
Counting old files as 0 until they are overwritten: a quota would be wrong for as long as an archive exists.

**Cost.** One scan of the heads in volumes at the first start, and one decryption whenever an old head is replaced.

**Tests.** `tests/fixtures/release-0.3.0.tar.xz` was written by 7a0090e5 with a home, a volume and a cold start. `test-fixture.sh` fails on it with 458644e4, whose servers do not start.
`encoding_is_that_of_format_5_unless_versions_are_restored`. The tester's four scripts pass.
