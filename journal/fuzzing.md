# Fuzzing

The tests that mutate valid messages are not guided by coverage, and most decoders are private to their crates.

| Option | Verdict |
| --- | --- |
| `cargo fuzz` | Not built. Its targets are a separate crate, so each decoder would have to be public, and nothing in `.ci/run` would compile them. |
| `bolero` 0.13.7 | It pins an `indexmap` that `toml` does not accept. |
| `bolero` 0.13.4 | Chosen. A target is a unit test. Its random inputs are seeded by the system, so `.cargo/config.toml` turns them off under `cargo test`. |

`--sanitizer NONE` fails to link a crate's other test binaries, so the documented command uses AddressSanitizer. Ten of the eleven targets ran for 30 s each
on one core, with 54,000 to 1,060,000 inputs, and found nothing. That is a smoke test. The target for the `If` header has not run under the fuzzer.
