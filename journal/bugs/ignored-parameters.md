# The API ignored some parameters and conditions

**Found by** model-run independent testing.

**Symptom.** A write with `If-Unmodified-Since` was saved whatever the date. A listing with `version` or `min_version`, a history with `version`, and a `GET` with `offset` answered as if it were absent. A move dropped attributes.

**Cause.** All reads shared one set of parameters, and all writes one set of headers.

**Fix.** Each is `invalid_request`. A read takes only the parameters of its own route, and those whose omission changes no data.

A retry that differs only in its attributes still gets the first result. It is the same write by its key, method and body, and the reply shows the attributes that were saved.

**Cost.** A program that sends such a parameter must drop it.

**Test.** `a_parameter_or_condition_that_would_be_ignored_is_refused`.
