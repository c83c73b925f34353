# Rotations without their grants

## Problem

Each removal rotates the drive key, and its record has a grant for every remaining peer: 200 KB at 2,400 peers. Every peer stored every record, a
returning one downloaded them, and the `roster` file, which a peer keeps in memory, repeated them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A snapshot of the roster, from one server | One modified server could then give a laptop any roster. |
| A snapshot that the roster's acceptors sign | A peer that was away knows only earlier acceptors, whose keys may belong to removed members. It needs the chain of their replacements, and so a second log. |
| A new record that names only the hash of its grants | The votes would have to store the grants apart from the record, which changes the commit protocol. The existing records would stay large. |
| Replace the grants by chaining values of the record's hash tree | Chosen. Nothing new is trusted, no vote changes, and it applies to the records of 0.1.0. |

A record's hash is BLAKE3 over its encoding, and the grants are one run of it. An abridged record keeps the grants' bytes in the two partial chunks of
1 KiB, and 32 bytes for each largest subtree between them. The verifier encodes the change around a gap, so every byte that it interprets is hashed.

## What the design needed

- **The length of the sealed predecessor is fixed.** It follows the grants. With a free length, a source could present a suffix of it as the whole field.
- **A peer first opens every key with its new grant.** An admin's rotation is not verified by the acceptors, and a faulty one would otherwise destroy the
  only usable grants. It also leaves a removed laptop its last key.
- **A source can withhold grants** by abridging the newest rotation. Holding such records back until a whole rotation follows was considered, but a
  removed peer's log ends with an abridged one, and a long catch-up would lose its progress at each timeout. So the peer applies them, and each pull asks for the whole record.
- **Small rotations are abridged too**, although that saves nothing below about 25 peers. The simulator and every test with two removals then run this code.

A recovery's record is never abridged. A `roster` file from before this change shrinks only when the peer next rewrites it.

## Result

A simulated roster of 2,400 peers, of which 9 run; one laptop is off during the removals. "Before" is the same build with abridging switched off.

    cargo test -p meshdrive-roster --test log -- --ignored --nocapture

| Removals | Stored log, before | After | The returning laptop receives, before | After |
| --- | --- | --- | --- | --- |
| 50 | 9.87 MB | 0.30 MB | 9.87 MB | 0.30 MB |
| 500 | 89.4 MB | 1.26 MB | 89.4 MB | 1.26 MB |

The goal of 0.5 MB is missed: the log still grows by 2.1 KB for each removal. That laptop used one source. One that sees newer records from several servers
at once still fetches from each. The memory of a real laptop was not measured.
