# `init` and `join` overwrote a configuration beside generated keys

**Found by** model-run review of the code.

**Symptom.** A `config.toml` that an operator had written after `keygen` was replaced without a word.

**Cause.** Any configuration beside an identity counted as the rest of an interrupted provisioning.

**Fix.** It counts as that only beside `api-token` too, which a provisioning writes before it and `keygen` does not write.

**Test.** `init_keeps_a_configuration_that_was_written_beside_generated_keys`.
