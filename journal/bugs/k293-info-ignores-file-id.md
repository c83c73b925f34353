# `/v1/info?deleted=true&file_id=X` described another file

A lead (K293) that a model-run tester confirmed. `describe_path` took the branch for deleted entries before the check that `file_id` needs `version`, and so ignored the ID.
It now gives the same 400 as without `deleted`. Test: `file_id_without_a_version_is_refused_also_with_deleted_entries`.
