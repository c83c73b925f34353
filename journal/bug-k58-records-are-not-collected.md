# Records are never collected (open)

**Found by** model-run independent testing.

**Symptom.** Each overwrite leaves about 3.6 KB on its acceptors for ever.

**Attempt.** A [prototype](record-collection.md) deleted records after the retention period. It showed a file set in part, and three schedules did not recover.

No collection can bound that growth under the present guarantees. An expired version must stay in the history, and a retry must find its request ID however late it comes. So each version
keeps a row. Dropping only an expired record's certificate and receipts would lower the constant, but a new acceptor could then not verify the history that it takes over.

**Test.** `tests/known_issues/cases/metadata_of_overwrites_is_not_collected.py` is an expected failure.
