# Appends after a key rotation never ended

Found by model-run independent testing.

**Symptom.** After a removal, a laptop with a 2 MB/s uplink saved none of its appends to a 40 MiB log in 100 s.

**Cause.** Each waiting append began to encrypt and send the whole file, gave up, was declined by the batcher and began again. Together they starved
the one whose turn it was. Moves and attribute changes encrypted the file again in each attempt.

**Fix.** A save encrypts its base again only when its commit asks for the content, and is not forwarded meanwhile. A move or attribute change keeps
its encrypted tree for the next attempt.

**Cost.** The first save after a rotation starts its upload one round trip later. Appends that wait for it beyond their timeout are refused.

**Test.** `concurrent_appends_after_a_rotation_encrypt_the_file_once`,
`attribute_change_after_a_rotation_encrypts_the_file_once_although_its_slot_is_taken`.
